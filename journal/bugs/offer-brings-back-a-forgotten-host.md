# An offer brought back a forgotten host

**Found** by a model, reading for the cause of a test that had failed under load. `forget` waits until a host has been silent for 10 s, which is just when rescues begin.

**Cause.** A donor that was told last saw that its partner's copies had gone, and offered its own to a donor that had been told. That one took the host back, with rescues, and status showed it as down again.

**Fix.** For 10 s after it has forgotten a host, a donor takes none of its rescues, and answers that it copes.

**Cost.** A donor keeps about 120 bytes for each host that it has forgotten, until it restarts.

**Test.** `AnOfferFromADonorThatIsToldLastDoesNotBringBackAForgottenHost` in `src/donor/rescue_test.cpp`, on a virtual clock. `test_a_lost_host_is_told_from_the_machine_that_took_its_name` passed 60 times without the fix, so this may not be why it had failed.
