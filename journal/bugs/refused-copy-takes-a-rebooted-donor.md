# A refused copy of a host took over rebooted donors

**Found** by a model, testing the fixes for 0.5.0. A second machine had a host's `identity.key`, and was refused. Donors were rebooted in turn. One heard the copy first, and then refused the real host, whose pages stayed single after the next loss.

**Cause.** An empty donor gives an identity to its first caller, and keeps others out while it hears that one.

**Fix.** A daemon that has no extent, and that as many donors refuse as let in, says in its heartbeats that it yields. A donor that has no copy of its then lets the other in.

**Rejected.** A refused daemon that stops calling, which would hide it from status. Yielding at any refusal, which an idle real host would do too.

**Cost.** When the donor changes sides its generation rises, so its copies are audited once. With two donors and two idle hosts, either host may win.

**Test.** `test_a_refused_machine_does_not_keep_a_donor_that_it_reaches_first` in `tests/faults/hosts/test_identity.py`.
