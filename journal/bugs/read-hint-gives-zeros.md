# `farfence_read` gave zeros for a file among far pages

**Found** by a model that tested 0.4.0.

**Cause.** The file's page had no `resident` bit, so the hint asked for it. The daemon made zeros and gave them to the reader before the kernel refused them.

**Fix.** Hints take a [foreign](restart-evicts-local-pages.md) page for resident, and the daemon serves nothing there. It costs one more bit test for an absent page.

**Test.** `test_hints[ReadAFileAmongFarPages]` in `tests/programs/behaviour`.
