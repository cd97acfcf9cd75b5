# One dead flow made a sound donor count as down

**Found by:** A model, testing [the fix for dead flows](one-bad-flow-hangs-writes.md).

**How it showed.** The one flow that carried an idle host's trials to a donor was dropped. That donor counted as down until the fault ended, and with two donors writes waited.

**Cause.** A socket changed its port only once another had been answered, and no other sends to a donor that is down.

**Fix.** An answer to the same socket's urgent requests, such as heartbeats, is proof too. An urgent answer to any socket was rejected on paper: beside a firewalled donor, every worker would keep losing its other donors' answers.

**Cost.** While a donor's bulk port is firewalled, the socket for heartbeats changes its port every few seconds, and repeats those that were under way.

**Test.** `test_an_idle_hosts_trials_find_another_flow` in `tests/faults/network/test_bad_paths.py`.
