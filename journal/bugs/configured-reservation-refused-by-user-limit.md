# The manual's two examples refused each other

**Found by:** A model, testing 0.4.0.

**How it showed.** With `graph=16G@alice` and a `user-reserve-limit` of 8 GiB, alice's `run --name graph --reserve 16G` was refused. `set --reserve` on that run said "Changed" and changed nothing.

**Cause.** The stated size was held against the user, though the cache ignores it for a configured name.

**Fix.** A run that gets a configured reservation is charged nothing for it. `set --reserve` refuses, and says where to change it. A `set --limit` below it, which had no effect either, is refused too.

**Test.** `test_it_does_not_count_against_its_user_and_set_cannot_change_it`, in `tests/faults/cache/test_run_terms.py`.
