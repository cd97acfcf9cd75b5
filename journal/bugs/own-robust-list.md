# A lock on a robust list that is not libc's can outlive its owner (open)

**Found by:** a model, testing 0.4.0.

**How it shows.** A process is killed while an entry's page is evicted, and a shared lock behind that entry stays locked.

**Cause,** as read. The kernel walks the list when no fault can be served. Only libc's entries are kept resident.

**No fix has been built.** The entries of such a list change without any call that farfence could see.

**Test,** expected to fail: `test_it_runs_as_in_linux[robust-1M]`, in `tests/programs/behaviour/test_demanding.py`.
