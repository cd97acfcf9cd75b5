# A program's own seccomp list kills it in `malloc` (open)

**Found by:** a model, testing 0.4.0.

**How it shows.** A list that is enough natively lacks `prctl` or `sched_yield`, and the program dies of `SIGSYS`.

**Cause,** as read. farfence makes those calls on the program's thread.

**No fix has been built.** Both are optional, and could stop once the program installs a filter.

**Test,** expected to fail: `test_it_runs_as_in_linux[filter-16M]`, in `tests/programs/behaviour/test_demanding.py`.
