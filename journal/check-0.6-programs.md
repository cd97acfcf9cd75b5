# A check of 0.6.0's changes inside programs

By a model that had written none of it, on `7764c69` and then `652d779`. It ran real daemons on one machine with Linux 7.3 and glibc 2.36, and compared with native runs and with 0.5.0.
No other kernel was run. The kernel's source was read only in excerpts, so the list of [holders](held-pages.md) was not made again.

## Finds, worst first

| Find | Shown by | State at `652d779` |
|---|---|---|
| **An unseen ring gave an old byte** | A library linked for `0x30000000` discarded a far page through a ring: result 0, old byte. 0.5.0 gave `EACCES`. So did a program that attached by the library alone below a static one with a fresh environment. It had the run's filter, so it took neither the library's filter nor its reports of discards | Fixed, and tried again: `ENOSYS`, and a refused attach |
| **An unseen `SIGSYS` handler swallows memory calls** | Such a library set one inline. Its next inline `MADV_DONTNEED` was skipped: result 28, old byte. 0.5.0 was right | Open. The manual says that those calls are served |
| **`mremap` at the limit on mappings still loses its destination beside another thread** | 3,000 random moves within 24 mappings of the limit. Alone, none was wrong, where 0.5.0 was killed. Beside a thread that mapped and unmapped 16 shared pages, 5 runs of 6 had a refused move with a destination that no longer read back. With local mappings among the ranges, 7 runs of 7 were killed, with a message. Natively none was wrong | Open. Only the journal admits it |
| **A static child's lowered child can be root again** | Read, not run. Under the filter's `no_new_privs`, Linux 6.12 resets the effective ids at `exec`. So root without `CAP_SYS_ADMIN`, as in a container, undoes a static program's `seteuid`. On 7.3 the ids stayed | Open. The manual gives the reason only for paged programs |
| **Programs that 0.5.0 ran** | See below | Open, and not in the changelog |

For `mremap`, libc's calls on local mappings could wait while a move is under way. That would leave only inline calls and the loader's.

### What 0.5.0 ran, and this does not

- A program that is not position-independent now adds a filter. So after root has become another user, Debian's Python gets `no_new_privs`, and it does not start where `seccomp` is forbidden.
- One with 12,000 pairs of the bytes of `syscall` in its code segment does not start. 8,000 do. Node has 86.
- Every `exec` is refused where `getxattr` is forbidden.
- `setarch -L` is silently undone.
- The child of an inline `fork` from code that was mapped low dies at its first touch of far memory. Beside a thread that forked by libc, all 10,307 died, and none read a wrong byte.

### The gap for code that is mapped later

It can give a wrong byte, now only by the handler above. No real program that we tried met it: the JVM's and Node's compilers ran as natively, and compilers emit no such calls.
It takes a library that is linked for a low address, or glibc's `prefer_map_32bit_exec`, which 2.36 lacks, and code in it that goes round libc.
To close it for libraries, run `guard_loaded_code` again from the loader's `r_brk`, which comes before their constructors. That was not built. Code that a program writes itself would stay a limit.

## The five arguments

**[`phantom-sigchld`](bugs/phantom-sigchld.md): does not hold.** We found no way to hide a doomed child either. But the entry itself says that saving one is not shown to be impossible, so it argues from cost.
With a thread that reaps, an unknown child came within six kills of the daemon. With `RLIMIT_NOFILE` at 5 and no fault, a fork that works natively failed and brought two unknown signals.
That part can be refused first: compare the limit with the child's six descriptors. The rest gives no wrong byte, and the redesign is not worth its risk, so it should stay a known issue with an expected failure. The manual is true.

**[`ignored-signal-under-own-filter`](bugs/ignored-signal-under-own-filter.md): holds.** `sig_ignored` does look at one thread's mask, and glibc alone interrupted a call.
farfence makes it likelier, since a program that has stopped making threads never meets it natively. The manual is true. It could add that an interrupted `write` may be short.

**[`trap-writes-to-signal-stack`](bugs/trap-writes-to-signal-stack.md): holds.** glibc's `setuid` changed an enabled stack natively, and a disabled one stayed whole under farfence. We found no fix that the entry misses. The manual is true.

**[`ring-madvise`](bugs/ring-madvise.md): holds, because the program breaks the library's first rule.** Two of its claims go too far.

- "Nothing shows it afterwards." With `UFFD_FEATURE_WP_UNPOPULATED` an absent page can carry a marker. A guard took it away, `pagemap` showed that, and `smaps` kept the flag `gu`. But marking costs a call at each eviction and fault, and leaves a race.
- "Linux offers no way to refuse it", in the manual. Recent source has `IORING_REGISTER_RESTRICTIONS` for a whole task, with no BPF. Our kernel answered `EINVAL`, and it would miss older rings. "Linux 6.12 offers no way" is true.

**[`mimalloc-disowns-its-blocks`](bugs/mimalloc-disowns-its-blocks.md): holds.** The source of 2.0.9, 2.1.2 and 2.1.7 is as described, and a native block of 2 GiB was disowned too.
But not all freeing is right: `mi_cfree` skips a disowned block. 20,000 rounds of it used 20,000 blocks, against 35 natively. The manual should say so.

## The fixes

| Fix | What ran | Verdict |
|---|---|---|
| No `mincore`; the manual's unit | Both original cases, under `@system-service seccomp` | Holds |
| A child's poison | The original case, five times. 3,452 moves, with a fork after every eighth, beside three threads that sampled both ends | Holds |
| No error is an answer | Each of the 97 calls that the client names was made to fail in turn, under a sweep, a purge and a fork. 60 changed nothing, and 34 stopped the start. Two broke the program's own threads or `wait`. Without `munmap`, `fork` failed and named a wrong cause | Holds: no wrong byte, and no hang. Without `/proc`, a second hidden copy of the library attaches, and both kept their bytes |
| No `mseal` | Fixed mappings from below, then a touch, `mprotect`, a discard, a free or a commit. Children with the thread and address sanitizers | Holds: an error or a signal each time, and the uncovered pages stayed right. 0.5.0 refused the `PROT_NONE` one before harm, and the manual states the change |
| Held pages | The rule was read, and its tests run | True only for Linux 6.12's own code. On any later kernel the test is skipped for code that nobody has read, and a pipe's page still goes unseen. The manual states both |
| Static children, `su`, `seteuid` | 44 commands: Go, musl and static-pie children and theirs, below Python, Node, Java and Go; `go run`; an unlimited stack; `setarch`; gdb and strace | 32 were as natively, and three differed only in a message, an address or the preload's name. Three were refused with the cause, and five are regressions above. `su` below `seteuid` died of `SIGSYS`, as the manual warns. No privilege was gained on 7.3 |

One death is not in the manual: position-independent Go with cgo dies of `SIGSYS` at its `exec`, if a static parent has dropped its environment.

## The tests that changed

| Test | Verdict |
|---|---|
| `test_under_a_holder_that_shows_no_sign` | **Looser.** Its holder now shows a sign, the kernel's taint. Nothing tests one without |
| `test_it_runs_as_in_linux[overheard]` | **Looser in effect.** Its text is the same, but its `chroot` no longer makes a child. No test shows what remains of `phantom-sigchld` |
| `test_an_inline_call_is_as_in_linux[stack]` | **Looser,** as the limit allows: the stack is now disabled first |
| `test_with_the_library_alone_a_ring_discards_rightly_or_not_at_all` | **Deleted,** as the limit allows. The test of the kill stays |
| `test_mimalloc_knows_its_own_blocks` | **Looser.** With 2.0.9 its comparison is true whatever the far answer. It checks only that the block is high |
| `MovePagesTest.StopsWhereTheDestinationReallyIsTaken` | As strict for the staging area. **Gone for far pages,** where a taken place now counts as an arrival. We found nothing else that can fill one |
| `test_a_formats_number_rises_with_its_layout` | Replaced by `test_layouts.py`, which is stricter once a release is recorded. Until then it compares with nothing |
| `MovePagesTest.CountsPagesThatTheKernelMovedAndDidNotCount`, `MovePages.CountsEveryPage…` | As strict. Three new cases cover the staging area |
| `test_it_runs_as_in_linux[unforked]`, `[pidfd]` | As strict. They doom their children by another means |
| `test_a_static_program_is_refused`, by `exec`; `ExecutableTest.*`; `test_a_refused_program_is_told_of…` | As strict, for the new behaviour |
| `starter.c`; `test_its_paged_child_is_refused_its_ring` | Rightly changed, since static children now get no ring. The new tests demand `ENOSYS` and a refused attach |
| `Invitation.BearsTheVersion…`, `DiscardedSignal.*`, `KernelHeldPagesTest`'s and `test_config.py`'s set-up | As strict |
| `RefusedMremap.AtTheLimitOnMappings…`, `OwnFilter.*`, `test_a_restart_brings_no_signal…`, `test_a_program_that_has_lowered_its_effective_group…`, `test_a_store_that_answers_wrongly…` | Stricter |
