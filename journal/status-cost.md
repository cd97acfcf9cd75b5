# What a status costs

**Problem.** Each host heard every donor afresh before it gave its status, so that a donor which had just died was not shown with copies. That is 12,000 heartbeats for 300 hosts and 40 donors, at every scrape.

| Option | Verdict |
|---|---|
| Hosts answer from what they last heard | Not built. For 2 s after a death, status would show no single copy, and a script might stop the next donor |
| Ask the donors first, and tell the hosts | Not built. A silent donor's timeout would come before a silent host's |
| Each host hears the eight donors that it heard longest ago. The command asks a host again about a donor that it finds silent, restarted or draining, if the host does not know | Chosen. A fleet of up to eight is as before, and a host that is cut off still finds that out |

A status now costs eight heartbeats a host. A cut path or a damaged page may show only after the next routine heartbeat. `drain`, `ok-to-stop`, `forget`, `resize` and `at-risk` still have every donor heard.
The command also searched each host's list once for each donor, and now reads it once.

**What is left.** With 100 real hosts and 40 donors on ten cores, nine commands took 0.26-0.39 s before and 0.23-0.32 after. So the heartbeats were little of the wait.
The replies still have a row for each host and donor together, and `--json` prints 3 MB there. Hosts could leave out the rows that show nothing wrong.

**Since then.** The sample [let status count a dropped page](bugs/status-counts-a-dropped-page.md). Only commands that say nothing of copies still use it.

## Hosts plus donors

Each host listed every donor twice, and each donor every host twice. For 3,000 hosts and 400 donors that is about 1 GB. A survey also had two or three rounds, and each waited 1.5 s for its own silent nodes.

| Option | Verdict |
|---|---|
| Nodes leave out good rows, and the command fills them in again | Not built. The command would still hold 1.2 million rows |
| Donors list only the hosts that have copies there | Not built. That is still a quarter of the rows |
| **Nodes leave out good rows, and give a digest of whom they know.** One node of each digest is asked for all | Chosen. A node that differs is what is wrong, and costs one whole status |

Donors are asked again about the hosts that turn out silent. A host adds up its unnamed runs for the metrics itself. It hears afresh the donors that hold its copies, and eight others, so [a dropped page](bugs/status-counts-a-dropped-page.md) still shows at once.
A node still makes its whole status first, and then abridges it. That keeps the rule in one pure function, and a node's work is in proportion to hosts plus donors.

With a scratch switch that gave `status --json` the brief verdict, the 108 tests of reports, operators and the exporter passed. `canvass_test.cpp` compares the two kinds.

**A wrong guess.** Smaller replies were not enough. At 3,400 nodes the command collapsed, and called nearly all of them silent: it began a node every 100 µs whatever had been answered, repeated after 2 ms, and searched all routes for each step of a handshake.
It now has at most 64 new requests out on each of four ports, repeats after 20 ms, and finds a route by its token.

`tests/scale/many_statuses` serves made-up statuses of the real size from one process. Each of these is a single run on an overloaded guest, whose few cores the nodes and the command shared.

| | Before | After |
|---|--:|--:|
| 300 hosts and 40 donors, of which two hosts and a seed are dead: `status`; `metrics` | 5.0 s; 5.4 s, and 19 MB | 2.0 s and 1.9 MB; 2.6 s and 2.9 MB |
| 3,000 and 400, on ten cores, with one port: the same | | 3.6-4.2 s and 18 MB; 4.2-5.2 s and 9 MB |

**So 2 s is missed at that size.** With four ports it has had no clean run. Whenever the made-up nodes lacked cores, as while they made their first replies, hundreds of them were called silent, and the command took 5-37 s.
We did not trace whether the nodes starved, or the command's repeats, which have no limit, kept them from recovering.

**Not built.** An idle fleet's traffic still grows as hosts times donors: a heartbeat for each pair every 6 s, which at this size is 500 a second for each donor and 67 for each host.
Those carry each host's counts, and a donor drops the count of a host that has been silent for 10 s and has no copy there. Room is promised by those sums, so fewer heartbeats need donors to pass the counts on.
`status --json` without `--brief`, `ok-to-stop`, `drain`, `resize`, `forget` and `at-risk` still get every row.
On four shared cores, once the nodes had their replies ready, `status` took 0.41-0.52 s for 300 hosts and 40 donors, and 1.16-1.19 s for 1,000 and 130, and found every node. In the two runs before those, it called 20 and 700 of the 1,130 silent.
