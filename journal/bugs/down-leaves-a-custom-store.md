# `down` left a store that was kept elsewhere

**Found** by a model. The manual lets `--donor-option` and `--host-option` set any key, and says that `down` and `up --empty` discard pages. With `store` or `state-dir` set, neither did.

**Cause.** Both removed only the default paths.

**Fix.** They take the path from the node's own command line. Since that is the user's, they remove only a file that begins like a store, or the daemon's own names in a directory, and nothing that another daemon has locked.
An `up` that failed removed nothing there, which [was a mistake](failed-up-leaves-a-custom-state.md).

**Tests.** `test_down_and_empty_discard_pages_that_are_kept_elsewhere` and `test_down_leaves_a_file_that_is_no_store_or_is_anothers` in `tests/system/test_up_down.py`.
