# A program that a restored state lacked waited for ever (partly open)

**Found** by a model, checking [the fix for restored states](restored-state-and-identity.md). `state-dir` and `identity-dir` are restored from one backup, and the later state is deleted. A program that began after the backup then waited at its next miss, until it was killed.

**Cause.** Its key and versions were only in the deleted record, so its pages cannot be read again. The daemon found programs by their records, and never learned of this one.

**Fix.** A new daemon already looks through `/proc` for channels whose evictor has ended. It now also kills a process whose channel names a living evictor that the daemon does not serve, and logs that.
An earlier attempt stopped because a process that was attaching when the daemon died looked the same. So a channel now names its evictor only once the record is saved and the process is served.

**Rejected.** Refusing to start: a program can write to its channel, so any user could keep every other's programs waiting.
Keeping a second page table in each process: its key would then be in the program's memory, and every write-back would store twice, to survive an operator's deleting the first.

**Cost.** The program is killed even if its record still exists elsewhere.

**Since then,** this covers [a backup of an earlier boot](earlier-boots-backup-strands-programs.md) too.

**Test.** `test_a_program_that_a_restored_state_lacks_is_not_left_waiting` in `tests/faults/hosts/test_copied_disks.py`. As an expected failure it gave up after 5 s. It now has the rig's usual patience.

## A second attempt

A model that had not written the above tried to keep such programs alive. It first held the live files by hand, as hard links, and restored a backup in three ways, with one program older than the backup and one younger.
After `rm -r` and `cp -a`, after `tar -x`, and after `cp -a` over the files, both programs read every page rightly from the held files. The last was a surprise: `cp -a` replaces a file that has several names, and does not write into it.

**Fix.** So each file of the state now has a second name, in `.NAME.link` beside `state-dir` (`src/host/state/second_names.h`). A daemon links them back if a living process has a record there, and `state-dir` lacks those files and has no later ones.
If `state-dir` has changed, it looks beside the last one too. This also saves programs from a plain `rm -r`. It costs one link for each process and run, and no memory.

| Other option | Outcome |
|---|---|
| Each evictor holds an `O_PATH` descriptor of its record | In a trial, an ordinary user could not open the file again, but root without any capability could, for writing. So root in a container could change what the daemon trusts. The host's own file would need that too |
| A keeper process holds the files | Not built. It saves no more than a link does, and can be killed. With nameless files, its death and the daemon's would lose every program |
| Each process has a second page table in its channel, and its key sealed by the host | Not built. It is the one design that survives any overwrite, and sealing answers the objection above. But it doubles the page tables, which are up to 11 GiB a host, and every write-back stores twice. Page keys would also come to depend on a key that is on disk and in backups |

**What a third model then broke.** In each of these, 0.6.1 did better.

| Steps | Outcome | Fix |
|---|---|---|
| Go back to 0.6.1, start a program, rename the state, upgrade | The second names brought back the older programs alone, and the new one was killed | They count only if the last daemon kept them up, by a bit in `kept_up` |
| Stop in order, and copy the state to a new mount at the same path | The daemon tried to link across mounts, and did not start | A copy that is as late, and on another mount, stands |
| Lose `identity-dir`, and remove the state as the daemon advises | The state came back, and so did the advice | They count only if the daemon could go on from them |
| Remove the state from a full tmpfs | Its second names kept the room, and the daemon did not start | They are dropped before it takes its own |

A state that was renamed, brought back, and then chosen by `state-dir` also passed for the later one, and the programs begun in between were killed. The second fix covers that.

**What is left.** Programs are still lost if a backup is written into the files themselves, as by `dd` or a plain `cp`, or if the second names are lost too. There are none if `state-dir` is a mount of its own, and 0.6.1 makes none.

A [successor](../successor.md) that kept the records open would save none of the first kind, since the backup is written into those same files.

**Tests.** `tests/faults/hosts/test_second_names.py`. The older tests of this bug now remove the second names first. So does `test_such_a_program_keeps_its_pages`, which is still expected to fail.

## A third attempt

Two more kinds of mishap now cost no program its life. Both are tested in `tests/faults/hosts/test_overwritten_state.py`.

- A backup that is written into the files has no page table of a younger program, so only the host's file was in the way. That now [has a spare](old-backup-goes-unnoticed.md).
- A `state-dir` that is a mount of its own has its second names inside, in `.link`. They outlast `rm -r DIR/*` and `cp -a BACKUP/* DIR`, but not a command that takes hidden files too.
  A daemon of 0.7.0 overlooks them. A model went back to that and forward again, and an ended run's terms replaced a living one's. They now have their own bit in `kept_up`.
  It also moved a state to a new mount at the same path, which left the outer folder's page tables and keys behind for good. A start now removes whichever of the two folders it does not use (`test_a_state_is_moved_to_a_new_mount_at_the_same_path`).

We also tried making the files immutable, and append-only. On tmpfs either flag refused `cp`, `dd` and `rm`, while stores through the daemon's mapping went on.
But each also refused the daemon's own `fallocate` and `link`, and a later `open` for writing. So the flag would be off for a moment at every `munmap`, no earlier release could take over after a kill, and the manual's advice to remove a state would fail. We did not build it.

The second page table in each process is still not built.

**What is left.** A program is lost if an older copy of its own page table is written into that file, or if both names of its files are deleted or replaced.
