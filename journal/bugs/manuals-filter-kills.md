# A filter that allows what the manual asks could still kill

**Found by** a model that tested 0.6.0. The program dies of `SIGSYS`, with no message.

| When | farfence calls, on the program's thread |
|---|---|
| A thread ends | `get_robust_list`, `arch_prctl` |
| An allocation is refused | `statx`, `poll`, `rt_sigpending` |
| A service misses, or starts a thread | `rt_sigreturn`, `sigaltstack` |

**Fix.** The library already reads a filter that the program installs through libc. It now notes which of those calls would kill, and does without them. A thread's end then goes by libc's own robust list, a message is left out, and a service's threads sleep through their misses.

**Cost.** Under such a filter only the host's log has the reason for a refusal, and misses are slower.

**Limits.** A filter that is installed by a raw call, or that judges those calls by their arguments, is not seen through. A thread that is already being nudged when another gives it a filter still needs `rt_sigreturn`.

**Test.** `test_a_filter_that_allows_what_the_manual_asks`.
