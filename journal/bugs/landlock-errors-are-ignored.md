# The evictor silently kept its files when Landlock failed

**Found by** a model, which checked our use of Landlock against the kernel's source.

**Cause.** The thread learns which rights the kernel knows by trying each, and took any error for an unknown right. It then ignored the result of `landlock_restrict_self`.
So a lack of memory or of descriptors left it with fewer rules or none, while the program [believed itself shut in](evictor-outside-the-sandbox.md).

**Fix.** Each error now has one meaning.

| Error | Means | Then |
|---|---|---|
| `EINVAL` or `E2BIG` for a right | The kernel does not know it | It is left out |
| `ENOSYS`, `EOPNOTSUPP` | There is no Landlock, so the program can take no rules either | The thread goes on, as the manual now says |
| `E2BIG` for the rules | It has inherited 16 layers, and the program can add none either | The same |
| Any other | It failed | With the library alone the attach fails. In a run the thread tries again when the program takes rules, and that call fails if it fails again. Both name the cause |

A thread that is shut in no longer adds a layer each time that the program does.

**Test.** `test_the_programs_landlock_rules_are_refused_if_it_can_take_none` in `tests/system/test_evictors_sandbox.py`, where a filter stands for the failure. The refused attach has no test, since under such a filter the thread does not try.
