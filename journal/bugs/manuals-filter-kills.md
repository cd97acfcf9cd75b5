# A filter that allows what the manual asks can still kill (open)

**Found by** a model that tested 0.6.0. The program dies of `SIGSYS`, with no message.

| When | farfence calls, on the program's thread |
|---|---|
| A thread ends | `get_robust_list`, `arch_prctl` |
| An allocation is refused | `statx`, `poll`, `rt_sigpending` |
| A service misses, or starts a thread | `rt_sigreturn`, `sigaltstack` |

**Not fixed.** Allowing those calls avoids it.

**Test.** `test_a_filter_that_allows_what_the_manual_asks` is expected to fail.
