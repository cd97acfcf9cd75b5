# Counters missed processes that lived between two scrapes

**Found** by a model, testing 0.4.0. A step of a script read 16,000 pages, and its run's counter did not move.

**Cause.** Hosts reported only living processes, and the exporter added up the last values that it had seen.

**Fix.** The host adds an ending process's counts to its run's name, in the same step that takes it off the list, and reports them as `ended`.
They are kept by name and not by run, so that a job that is run again and again counts too. The exporter only makes up for sums that fall when a host daemon restarts.

**Cost.** A name's series last ten minutes beyond its last run, for up to 64 names on each host. What was counted between the last scrape and a restart of the daemon may be missed.

**Test.** `test_counters_include_what_lived_between_two_scrapes` in `tests/system/test_exporter.py`.
