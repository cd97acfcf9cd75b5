# Donors that had just started forgot a host at once

**Found by:** A model, testing the unchanged programs.

**How it showed.** `forget --force` freed a host's pages 2.6 s after its daemon had stopped.

**Cause.** Both the command and the donor took a host that had yet to call for one that was long silent.

**Fix.** A donor measures silence only over time in which it has run without a break of 3 s. The command waits for that, and for any donor that stops answering meanwhile.

**Cost.** Up to 10 s more after a donor's restart or pause.

**Tests.** `ItsOwnRestartOrPauseIsNoSilenceOfAHost` in `src/donor/donor_test.cpp`, and `test_donors_that_have_just_started_have_heard_no_silence`, in `tests/faults/reports/test_forgetting.py`.
