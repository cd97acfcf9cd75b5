# A daemon whose workers hung kept feeding the watchdog

**Found by** a model, in 0.6.0.

**How it shows.** With its workers stopped by `ptrace`, a host daemon served nothing for 45 s, and reported all the while that it was well. No real hang of that kind is known.

**Cause.** `keep_watchdog_quiet` reports unless a `VitalStep` is overdue. A host had those only in its fleet and controller threads, and a donor only in its upkeep.

**Fix.** The host's workers and standby, and every thread that serves a donor's requests, now have one. Under a watchdog those that wait on sockets wake once a second, since a sleep that never ends looks like idleness.

A worker is excused while it visits a process. Any user can hold one up there, and would do the same to the next daemon. Others take over its work, and they are watched. For the same reason the door's and the tenders' steps are not watched. A hang in one of those shows only if it keeps a lock that a watched thread needs.

**Cost.** One wake-up a second for each such thread.

**Tests.** `test_a_daemon_reports_to_the_watchdog_only_while_no_thread_hangs` in `tests/faults/hosts/test_daemon_health.py`, and `tests/faults/hosts/test_stuck_processes.py` for the excuse.
The first once allowed 6 s for the reports to end, and then 60 s, which is twice the watchdog's period. It now allows six reports, a count that a busy machine cannot raise. One or two come.
