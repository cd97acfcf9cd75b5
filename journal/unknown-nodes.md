# What a command makes of silence

**Problem.** `at-risk`, `ok-to-stop`, `drain` and `forget` each read a missing answer in their own way, and each said yes where the answer was no. See [the silent donor](bugs/silent-donor-passes-for-down.md) and [the silent host](bugs/drain-overlooks-a-silent-host.md).

| Option | Verdict |
|---|---|
| Fill each gap from others: hosts give a donor's domain, and donors count a host's third copies | Not built. Only a host knows which donors it reaches and which it finds slow, and only a donor what others have reserved there. Each new input would be a new gap |
| Refuse whenever any node is silent | Not built. A dead donor could then be neither stopped nor forgotten |
| A silent host is unknown. So is a silent donor, unless no host hears it either. Anything unknown is a no | Chosen. It is one function, in `src/cli/fleet/unknowns.h` |

**Cost.** It does not work out whether the unknown node could really have changed this answer. One dead host among 300 holds up every drain until it is forgotten. Such a drain could seldom have ended, since hosts move the copies.

**The property.** A seeded test hides answers from 300 random fleets, and requires that no verdict turns into a yes. It does not hide a donor that every host calls down.
That donor, if it answers, is one that has just come back, and `ok-to-stop` waits for its checks. If it is silent, it is down, and stopping it takes nothing away. Going by the hosts alone would have made the property exact, but would have said yes just after a restart.

**Copies.** The other half is what holds a page. Each partition counts its extents by the donors whose copies are complete and checked, and the host judges those sets against donors that it has just heard.
Repair keeps its own, laxer count, so a restart is still no repair.
