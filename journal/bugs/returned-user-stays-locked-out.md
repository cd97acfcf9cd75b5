# A reservation's user who was missing at a restart can stay locked out (open)

**Found by** a model that tested [the fix for a missing user](deleted-user-keeps-programs-waiting.md).

**How it shows.** The host daemon restarts under running programs while a reservation's user cannot be found, and that user's service is not running. The user returns, but is still refused the name if another reservation's user stays missing, or while the host shows `RESERVATION_SHORT`.
0.6.0 served no program at all until every user was back, and then had no such refusal. Another restart mends it.

**Cause.** The new look-up is a whole `set-host` with no change, which fails for either reason.

**Not tried.** It should change only the users, each by itself. We kept the fix, since one service is better refused than every program kept waiting.

**Test.** `test_a_user_who_returns_is_let_in_though_another_stays_missing` in `tests/faults/hosts/test_hindered_starts.py`, which is expected to fail.
