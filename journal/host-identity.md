# What proves a reboot

**Problem.** A rebooted host's room should come back by itself, but freeing it cannot be undone. A clone's disk is the same as
that of a machine which has crashed, so nothing on disk tells them apart.

**Decision.** The proof is the address, with the machine id. Two living machines cannot use one address, even if an image gave
them one machine id. On the machine itself, the proof is that no process maps a channel of the old boot. A channel's name derives
from the host's key and the kernel's boot id, so a local user cannot pose as a program to keep the first daemon from starting.

Where there is no proof, the daemon becomes a new host instead of refusing, since cloning is how fleets are made. The new identity
derives from the key and a random salt. The state keeps its own salt, so going back to it revives its programs.

| Rejected | Why |
|---|---|
| Refusing a new boot only while the old one is heard | The first host's daemon may be away while its programs live |
| Ordering boots by a count, or by the clock | A backup or a wrong clock shuts the host out. A host that jumps past a donor's count would free its own pages on the donors that had let it in |
| A new identity for every boot | No collision is possible, but each reboot would change the name by which operators know the host |
| A file lock that every program holds | It would prove their end across pid namespaces too, but gives each program another descriptor, and fails when `identity-dir` is moved |

Without an order, a boot that was taken for ended could end its successor in turn, as when a paused machine wakes after a copy has
taken its address. So only a daemon that has just started, and that a donor has never let in, ends a boot that it hears and has copies of.

**Limits.** [A twin](bugs/twin-passes-for-a-reboot.md) can pass for a reboot. A clone of a running machine's memory
passes for a change of address. Other machines were simulated, by bind mounts over the two ids.
