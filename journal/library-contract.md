# The library has an allocator's contract

## The problem

A program that only linked the library was guarded as if it had asked for transparency: its forks and its own memory calls were served. That
needs a trapping filter, and a filter binds every program that the process starts, which have no handler. So the filter guessed from addresses whose
call it saw, and a hidden process counted forks at two more userfaultfds. Each guess left a case that gave a wrong answer
([sigsys.md](sigsys.md#what-is-left), [held-pages.md](held-pages.md#signs-of-the-whole-machine)), and each fix added a guess.

A run has none of those cases, since all its programs have the handler. So the library alone now serves nothing, and a program that needs more uses a run.

## Choices

| Choice | Instead of | Why |
|---|---|---|
| The run's filter rules, with an error in place of each trap | No filter | A `madvise` that the daemon never hears of brings old data back. An error harms no started program |
| `EFAULT` for a far priority-inheriting futex | `EINVAL`, like the other refusals | After `EINVAL` glibc goes on as if it held the mutex. On `EFAULT` it aborts |
| `clone3` fails, so that `clone` shows a far tid word | Refusing `rseq` there | `pthread_create` then returns an error, where glibc would abort. Containers refuse `clone3` too |
| The pointer to the attachment is in a page with `MADV_WIPEONFORK` | `pthread_atfork`, or comparing pids | It holds for inline forks, and a hint pays nothing for it |
| A child that attaches takes its parent's place, less all that the parent ever used | A new random place | The window holds three arenas, so a new one would often cover an inherited pointer, which would then read zeros |
| Under `--heap local`, a process attaches when it asks to | Attaching at its start | The prefix alone must be the upgrade. Attached early, a program would silently lose the reservation that it states in `farfence_attach`, and its shells would divide it |
| Python warns at the fork | A handler for `SIGSEGV` | The library takes no signal |

## Held pages

Nothing tells the library alone of a ring or of a thread's own descriptors, so beside any FUSE mount its test is on. A run sees both being made.
That leaves no use for `kcmp`. With that call forbidden, 0.3.0 lost a held page in `test_held_pages.py`'s server.

A program that may not call `mbind` was admitted while the machine showed no sign, and killed if one came. No look at attach can rule out a later mount,
so it is now always refused. The price is that containers need `CAP_SYS_NICE`, and that a kernel without NUMA support cannot page.

## What it changed

| | 0.3.0 | After this change |
|---|--:|--:|
| Lines in `src/client`, without tests | 7,233 | 6,708 |
| Code in `libfarfence.so` | 122 KiB | 66 KiB |
| Code in the preload library | 142 KiB | 122 KiB |
| `fork` of a Python program with 1 MiB, the library alone | 5.5-6.9 ms | 0.5-0.6 ms |
| The same under `run --heap local`, with its snapshot | | 4.2-5.2 ms |

Times are the range of five medians of 100 forks, run in turn on a machine with a load of 60.

Nudges and later fixes then added about 600 lines. With helpers that had been written twice folded together, 0.4.0 is only a few lines under 0.3.0.
