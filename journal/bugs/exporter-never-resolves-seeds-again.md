# The exporter resolved its seeds only once

**Found** by a model, testing 0.4.0. A seed's name resolved a second after the exporter had started. When the other seed died, it exported only `NO_ANSWER`.
If no seed resolved, systemd gave up after five tries. The upgrade steps also never restarted it.

**Cause.** The commands share `Fleet::open`, which was written for those that end at once.

**Fix.** The exporter follows the names on a thread, as the daemons do. Resolving at each scrape would have let a dead name server time scrapes out.
Its unit tries again each second without limit, and the upgrade steps restart it.

**Cost.** A seed's earlier addresses are still asked, until the exporter restarts. With a seed that does not resolve, a command's socket is not bound to loopback.

**Test.** `test_the_exporter_uses_a_seed_once_it_resolves` in `tests/system/test_exporter.py`. The unit's change was not tried under systemd.
