# With the library alone, a ring can discard far pages unseen (open)

**Found by** a model, when the library got [an allocator's contract](library-contract.md), and shown again on 0.4.0. `IORING_OP_MADVISE` succeeds. Absent pages then come back with
their old contents, and resident ones raise `SIGBUS`. It breaks the contract's first rule, but every other breach of that rule gets an error.

**Cause.** The operation is no system call, so seccomp cannot see it. A run restricts each ring as it is made. The library alone does not see that happen.

| Idea | Outcome |
|---|---|
| `IORING_REGISTER_BPF_FILTER` for the attaching thread, which Linux 7.0 added | Built, and removed. Our 7.3 kernel answered `EINVAL`, even on a ring, so it could not be tested. It would miss earlier rings and threads, and Linux 6.12 |
| Trap `io_uring_setup`, as 0.3.0 did | The programs that it starts inherit the filter without the handler. Guessing whose call it was gave wrong answers |
| Refuse every ring | Rings may read and write far memory, so programs that follow the manual would stop working, and so would their children |
| `UFFD_FEATURE_EVENT_REMOVE` | Each of the evictor's own drops would wait for the daemon, and hold up its fills. Not built |
| Lock the arena on fault, which makes the advice fail | It needs 256 GiB of `RLIMIT_MEMLOCK` |

Under `farfence run --heap local` the operation fails with `EACCES`.

**Test,** expected to fail: `test_with_the_library_alone_a_ring_discards_rightly_or_not_at_all`.
