# Robust mutexes

The kernel walks a dying thread's list of robust mutexes, newest first, and gives up at the first page that it cannot read or
write. An exiting thread does not wait for userfaultfd. So in 0.2.0 a process-shared mutex stayed locked for ever if a far one
had been locked after it and that page was absent or clean, or if the list's head was on a far stack and absent. Of the
eight deaths in `robust_test.cpp`, only a thread's own exit through libc released it.

In `exec` the kernel does wait, but only after it has killed the evictor. A new daemon could then never take the process over.

## Options

| Option | Verdict |
|---|---|
| Keep far mutexes at the end of the list | The kernel looks at the *pending* mutex last, and not at all after a bad page. A kill in the middle of locking would still leave that one locked |
| Keep far mutexes off the kernel's list, since they end with their process | Needs no frames. But a thread that ends by an inline call or a seccomp filter would never release them, where 0.2.0 did if they were resident |
| Let the evictor read the lists | They change under it, and a thread can link a mutex between its look and its move |
| Keep a page from `pthread_mutex_init` on | Nothing says when `free` ends the mutex, so there is no bound |
| Keep a far stack's top page for the thread's life | A frame for each such thread, though few ever lock a robust mutex. Rejected at first, and then taken, since the tid word needs it after an inline exit |
| Replace the `pthread_mutex_*` symbols | Every ordinary lock pays, and a library that is loaded by `dlopen` cannot do it |
| **Keep a page only while the walk would touch it, and use the second option past a budget** | Built |

The others were rejected by reading the sources of Linux and glibc, and were not built.

## How

glibc names the mutex in the pending word before each robust operation, and clears the word afterwards. No other kind of lock
stores there. Those stores are single instructions, so they take a detour in every mode: 40 in Debian's glibc 2.36. The
disassembly of conda-forge's 2.34 and 2.39 has 44 and 41, in the same two forms.

A page is kept by a count that the evictor reads before each move. The daemon needs no change: to it the page is pinned.
Four far mutexes for each thread, and 512 more for the process, are kept like that. Later ones go on a list of our own, which
works because glibc unlinks a mutex through its neighbours alone. So a program can hold 8,192 pages of them with a limit of 2,048.

Before `exec`, whatever the walk would touch is brought in and kept. Any wait for the daemon happens then.

## Cost

Nanoseconds for an uncontended lock and unlock. Ranges are of five runs in turn, on a machine that was busy with other work.

| Mutex | Native | 0.2.0 | Now |
|---|--:|--:|--:|
| Ordinary | 18-20 | 15-19 | 17-19 |
| Robust, shared | 22-27 | 19-25 | 48-83 |
| Robust, far | 23-28 | 19-25 | 70-113 |
| The same in four threads, 1 MiB apart | 22-26 | 22-23 | 83-97 |
| The same in four threads, in one page | 21-26 | 21-24 | 188-555 |

In the last row the threads share a count. Keeping each thread's last page after its unlock would avoid that, but such a page
might never leave. Patching libc takes 461 µs where it took 445 (medians of 201): there are two searches now, each for a pair of bytes.

## Futex operations that write

Another model found the same kind in living processes. For `FUTEX_WAKE_OP` and priority inheritance, the kernel makes its page writable by a path that may not wait
for userfaultfd. A waiter whose mutex had been evicted aborted at its next signal in 10 runs of 10. Our tests had only the operations that read.

Retrying on `EFAULT` would not do, since a waiter can meet it after the kernel has made it the owner. So the filter traps these operations on far words, and the page is
kept for the whole call. Each takes 4.5-4.9 µs, not 0.4. A trap alone was not enough: it killed threads that had blocked the signal, and made them wait on their
alternate stacks, which nested handlers overflowed. So libc's own calls of this kind take a detour. Other futex calls now run the filter, and take 290-320 ns, not 260-310 (three runs in turn, on a busy machine).

## Wrong guesses

- That glibc always clears the pending word. After a timeout it does not, and the mutex may then be freed and its page discarded.
- That our own walk at a thread's exit was safe. It left each released mutex on the kernel's list, where a kill in mid-walk would
  have followed its new owner's links. It now unlinks each first. This was found by reading.
- That real paging would show the race between keeping a page and moving it. With the wait taken out, 240,000 locks under pressure
  all passed. `NoMoveOvertakesAThreadThatKeepsAPage` drives the evictor's code directly, and failed within 0.1 s in five runs of five.

## What still differs from Linux

- A program that keeps its own list, by `set_robust_list`, has only the head kept. Its entries in far memory may still stop the
  walk, except in `exec` and at a thread's exit through libc.
- A thread that ends by an inline call or a seccomp filter is not seen to end. Its far mutexes beyond the budget stay locked, and
  the pages of the others stay resident.
