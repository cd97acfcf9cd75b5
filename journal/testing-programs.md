# Testing unmodified programs

## The problem

A wrong byte under `farfence run` needs a particular call to meet a page in a particular state. A test that only allocates
more than its quota does not say which states it reached, and passes as well if the memory was never far.

## What was chosen

- **Every case also runs natively**, so its expectations are Linux's and not our reading of the manual.
- **The state is observed.** A case touches other memory until `mincore` says that its pages have left, and fails if they
  never do. A hook that evicts on request would be quicker, but would skip the policy and add an interface for tests alone.
- **"In transit" is made likely, not certain**: a link of 200 µs, a thread that evicts constantly, and a short scan just
  before the call. Exact interleavings are the simulator's job.
- **Each word holds its address and a version**, so a failure shows whether the page was stale, misplaced or zeroed.
- **A donor dies once the job has had a quarter of its undisturbed misses**, and the job must miss again afterwards. A timer
  could fire before the first write-back or after the last read.

## What it found

No case read a wrong byte. These failed:

| Symptom | Cause | Fix |
|---|---|---|
| A robust mutex never reported its owner's death | The kernel walks the robust list after marking the thread as exiting, when it no longer waits for userfaults | The library releases them before the thread ends |
| stress-ng's mmap worker was killed | `MAP_LOCKED` past the overdraft ended the process, though the call could have failed | Locking is bounded in the library |
| `fork` gave `ENOMEM` to four processes of about 40 MiB on 6 GiB of donors | Births kept the daemon from tearing down dead children; 44 partitions had piled up | Ends come first, and births one at a time. The first half alone passed once and then failed under load |
| With everything resident, Redis and two stressors were several times slower | Each discard or `mprotect` waits for the daemon. Redis's saving child made 16,780 `madvise` calls for 16,777 keys | Open |

## Wrong guesses

- Pages that "were never evicted" were blamed on the queue of unread read-ahead, and a patch for that changed nothing. They
  were leaving and being fetched again: random touches in the next mapping looked like streams. Memory that exerts pressure
  now lies 256 MiB from anything else.
- The first slowdown table was taken with 100 to 200 runnable threads on 32 cores. One native igraph run took 139 s and
  another 29 s. Counts of misses and of system calls found the causes above; wall times did not.
