# A donor that missed a command's question passed for down

**Found by:** A model, testing the unchanged programs.

**How it showed.** `at-risk` left it out of its rack, and said that nothing was at risk. `ok-to-stop` said yes, though runs of three copies needed it. `forget` called it forgotten while it ran.

**Cause.** Each command had its own reading of silence, and none looked at what the hosts said of that donor.

**Fix.** Such a donor is [unknown](../unknown-nodes.md), and the commands fail. `forget` refuses it even with `--force`.

**Cost.** A fault on the operator's path to any one donor holds maintenance up.

**Tests.** `test_a_donor_that_only_the_command_misses_is_unknown`, in `tests/faults/reports/test_verdicts.py`. The property is in `src/cli/fleet/unknowns_test.cpp`.
