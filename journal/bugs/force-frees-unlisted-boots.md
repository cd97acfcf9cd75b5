# `free-ended-boots --force` freed a boot that it had never listed

**Found by:** A model, first by reading, and then by a run.

**How it showed.** A twin started between the listing and the command, and a living program lost its pages.

**Cause.** The command surveyed the fleet again, and freed all that it found.

**Fix.** It frees only the boots that `--boots` names, each with its identity. The listing prints that option.

**Cost.** A script that gave only `--force` now fails, and frees nothing.

**Tests.** `test_only_the_boots_that_are_named_are_freed`, in `tests/faults/reports/test_forgetting.py`.
