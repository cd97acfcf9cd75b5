# Boots, twins and backups

**Problem.** A rebooted host's room should come back, but freeing it cannot be undone. A clone's disk is that of a machine which has crashed, and a twin has its ids and address too.
Up to 0.5.0 a host had one key, so a donor had to decide which of its boots was the true one. Each case that went wrong added a guess: six fields in a heartbeat, a vote among donors, 16 remembered boots and a shelf.
A [twin](bugs/twin-passes-for-a-reboot.md) still destroyed pages, and a [backup](bugs/backup-twin-kills-programs.md) still displaced the running daemon.

## Each boot is an owner

**Decision.** A boot's key derives from its random id. Donors keep owners apart anyway, so no boot can end, hide or displace another, and there is nothing to decide. Twins can run side by side.
An earlier boot is just a silent host: it counts as used, and is rescued. Only freeing is left, and that takes the kernel's word at an orderly stop, an operator's after a crash, or a setting.

The *home* remains, but only to label a silent boot as ended. So a wrong label costs nothing until somebody acts on it, and the command lists before it frees. A donor drops an ended boot that has no copy, or its table would fill.

A heartbeat now has two such fields, `home` and `leaving`. The vote, the remembered boots, the shelf and the two steps of a join are gone. A daemon has eight reasons to refuse a start, where it had nine: two went, and one is new.

| Rejected | Why |
|---|---|
| One key, with a shelf that only an operator empties | The shelf was built that far. It keeps every rule for who may join, and its copies are not rescued |
| Refusing a new boot only while the old one is heard | The first host's daemon may be away while its programs live |
| Ordering boots by a count, or by the clock | A backup or a wrong clock shuts the host out |
| Making the setting the host's | Any node could then claim a home, and free a stopped host's pages |
| A file lock that every program holds | It would prove their end across pid namespaces too, but gives each program another descriptor |

A key for each boot had been rejected because operators know a host by its identity. They know it by its name, and that lasts.

**Costs.** A crash needs a command, which waits for 10 s of silence. Until then `ok-to-stop` says no, and a drain does not end. If the host also changes its address, its old boot shows as a host that is down, and needs `forget`.

## One daemon for each boot

A backup of the state has the boot's key, so two daemons can still have one. A state is bound to its kernel's boot id, so short of a clone of the running machine they share a kernel.

**Decision.** The kernel settles it. A daemon locks one byte of its state directory, and `/proc/locks` shows that lock in every namespace. The byte is a keyed hash of the directory's device and inode, so a user who reads it cannot forge it on another file.
This also comes before the daemon takes over or kills any program, which no donor's refusal could. For a clone, donors refuse another home while they hear the known one, or have not yet listened for 10 s.

| Rejected | Why |
|---|---|
| A challenge that the old daemon must answer | A paused or starved daemon fails any challenge that is short enough for a restart. And programs would wait for donors' verdicts |
| An abstract socket | Each network namespace has its own, and any user can take the name |
| Searching `/proc` for the other daemon | It misses other pid namespaces, and reading a process's mappings can block |
| Donors issue the incarnation | See below |

A throw-away model compared the donors' rules, in 100,000 draws of five donors. Each had missed the last restart with a chance of 15%, was empty with 15%, and had not heard the first daemon for 10 s with 10%. Those chances are made up, and far above a real fleet's.
The figures are the share of draws in which two or more donors gave their copies to the newcomer.

| Rule | A backup beside the daemon | A clone of the running machine | A plain restore is refused somewhere |
|---|---|---|---|
| The higher number wins, as in 0.5.0 | 99.8% | 99.8% | 0 |
| Donors issue the number | 12.7% | 99.8% | 99.8% |
| A daemon that is heard stays | 6.1% | 6.1% | 0 |

An issued number tells a backup only to the donors that saw a later start, says nothing of a clone, and shuts out a restored host whose programs could be served. It would not replace the [skip in versions](bugs/restored-state-repeats-numbers.md) either, since a backup of the running daemon has the latest number.
The kernel's mark takes the first column to zero. `NoDonorGivesACloneTheCopiesOfADaemonThatItHears` puts the shipped donor through restarts, empty stores and cuts.

**Costs.** Reading `/proc/locks` waits for a grace period of the kernel's. On a loaded machine, from the kill until a daemon with one program served again, the medians of three alternating rounds of ten were 57 to 67 ms, against 29 to 45 ms for 0.5.0.
A change of address after a crash waits up to 10 s. After an orderly stop it does not.

**Limits.** A backup that starts while the daemon is away is a restore, and ends the programs that it lacks. If it cannot see them, as from a container, it is refused, or begins another boot if it has no program of its own. At first it went on as the same boot then, and a model that had not written this saw it free a living program's copies. A clone of a running machine displaces the first daemon on donors that have not heard it for 10 s, and is not told from it at the same address.
Other machines were simulated, by bind mounts over their ids.

## Shutting down

A daemon that is told to stop cannot tell a restart from a shutdown, and a restart must not wait for programs. So the unit asks systemd, and sends `SIGUSR1` only at a shutdown.
`Before=` alone covers only the units that it names. The signal alone would let Docker stop its containers while the daemon's 90 s run out. `RestartKillSignal=` would make a plain `systemctl stop` wait too.

The unit was tried under a user's instance of systemd: a restart took 75 ms, and on its exit a service with no ordering saved its data 2 s later. No machine was shut down.

The last wait first ended when no free was outstanding, and gave the ends of processes 0.1 s. One of the first three runs of its test, under load, left 14 copies. It now waits for the ends, and goes by the donors' own counts.
