# `pages_read` fell after a kill of the host daemon

**Found by:** A model, once, in a soak.

**How it showed.** Prometheus would take the fall for a reset.

**Cause.** By reading: a reply's path raises the count without storing it in the channel, from which the next daemon goes on. It was not reproduced.

**Fix.** A report first stores the statistics.

**Cost.** None.

**Tests.** `AReportIsNeverAheadOfWhatTheNextDaemonFinds`, in `src/host/paging/partition_test.cpp`. It sets the channel back, and kills no daemon.
