# The channel and the state grow by addition

## The problem

0.4.0 and 0.5.0 each needed every program ended and every machine upgraded together, because four places demanded equal version numbers. Yet a daemon could already restart under running programs. Only the formats were in the way.

A program keeps its library for months, and its seccomp filter even through `exec`. Its daemon may meanwhile be replaced, by a later one or an earlier one, at any instruction. [The manual](../docs/upgrading.md#how-the-formats-grow) has the rules that came of that.

## Choices

| Question | Chosen | Not chosen |
|---|---|---|
| How a layout changes | Fixed offsets, with spare room | A version for each layout, and a converter: a channel cannot be converted under a running process, so the daemon would keep every old one. Tagged fields: each fact must be one word, in shared memory |
| The channel's size | A sparse file of 512 MiB, of which each end maps what it knows: 56 MiB today | The size of its struct, as before. A later library would then map past the end of an earlier daemon's file |
| Where features are announced | In the channel, by every daemon that takes the process over | Only at attaching. The library would go on using a feature after a return to an earlier daemon |
| When a return is refused | While a living process or run, or the host, has marked a feature as needed | After a command that finalizes an upgrade. That is one more step, and one program that tries a new option would close the way back for all |
| Fields that an earlier daemon let go stale | A mask, from which each daemon clears what it lacks | Comparing the last daemon's release. A later daemon that died before it had caught up would hide the earlier one's visit |
| A run's terms that an earlier release would drop | They name the features that they need, and the run is refused | Zero as a default. A run that asked for more copies would silently get two |

Two things stood in the way that no version number guarded. A daemon cut every record to the length that it knew, and the evictor took any unknown action for a move.

Copies of the library inside one process still share C++ objects, so they must agree exactly, and a symbol's suffix keeps others apart. Freezing those objects would freeze the library.

## The proof

No later release exists, so a test makes one up. It adds a feature, a field and a message to the wire, the channel and the state, and a rule to the filter. Its daemons log what they see, and the test checks that against which ends have the additions.

| Way to build it | Result |
|---|---|
| Test-only branches in the product | Not tried. They would ship |
| A patch | Not tried. Any edit nearby would break it |
| Edits that find types and functions by name, and compile only the files concerned | Kept. 23 files, 108 s of processor time on a busy machine |

The rest of its objects come from the ordinary build. That is sound only because its layouts are additions, which the test of layouts confirms.

Six faults were planted together, and each was caught: a record cut short, an announcement that outlived its daemon, no check of needs, terms dropped at `exec`, an unknown action taken for a move, and an unknown purpose called invalid.

The digests of headers that guarded the formats could not tell an addition from a break. The test now reads offsets, sizes and values from the compiler's debugging information, so the product has no list to keep. It cannot see a change of meaning, or of the order of a message's parts.

## From 0.5.0

[The manual's steps](../docs/upgrading.md#from-050) were run against `f988798`, with store format 3, on one busy machine. Seven donors and two hosts moved, with the same cluster key and addresses. Each host had two recording programs that forked, and one of them also started programs.

Three donors were drained and moved, then a host, a fourth donor, the other host, and the last three donors with no drain. Each fleet's status was OK meanwhile, and showed only its own nodes. Each new host daemon refused the old state, with the cause, until that was removed.

| Fleet | Reads | Writes | Forks | Wrong reads |
|---|--:|--:|--:|--:|
| 0.5.0 | 313,802 | 335,622 | 265 | 0 |
| 0.6.0 | 396,726 | 427,725 | 404 | 0 |

The nodes were started directly, so the packages, the systemd units and the manual's loop over `ssh` were not part of it. Nor was the way back. The old nodes kept their `seeds` until they left.
