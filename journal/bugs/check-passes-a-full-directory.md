# `--check-config` passed where a host could not start

**Found by:** A model, testing the unchanged programs.

**How it showed.** The check passed with a full `state-dir` or `identity-dir`, a dangling link, or a `socket` that ends in a slash.

**Cause.** It asked only whether the nearest directory could be written.

**Fix.** It checks the room that a first start needs, and those paths.

**Cost.** None.

**Tests.** `test_a_host_without_room_for_its_first_start` and `test_a_host_with_a_path_that_cannot_be_made`, in `tests/system/test_start_checks.py`.
