# `fork` and `farfence_allocate` ignored `SIGTERM` while the daemon was away

**Found by:** A model, testing the fix in `sigterm-ignored-while-waiting.md`.

**How it showed.** A program outlived `SIGTERM` if the daemon died in the middle of a `fork`, or if the result of `farfence_allocate` went to an absent far page.

**Cause.** Both waited in the kernel under the mutex, which blocks signals: `clone` for the daemon to read its event, and the store for its page.

**Fix.** `fork` lets in the requests to end that have no handler. The result is stored after the mutex is released.

**Cost.** Six system calls in each `fork`.

**Tests.** `test_while_the_kernel_tells_a_paused_daemon_of_a_fork` and `test_while_an_allocation_stores_its_result_in_an_absent_page`, in `tests/system/test_ending_while_waiting.py`.
