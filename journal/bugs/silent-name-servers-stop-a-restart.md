# While name servers were silent, no daemon could restart

**Found by** a model that tested 0.6.0, with mock name servers. Each name in `seeds` cost a start 40 s, so three outlasted systemd's limit, and programs waited for as long as the outage lasted.

**Cause.** A start resolved the names one after another, before anything else.

**Fix.** They are resolved side by side. A daemon waits a second for them, and then starts from the addresses that it remembers, while it keeps trying.

**What is left.** A name in `listen` must still resolve before a daemon can start.

**Test.** `test_silent_name_servers_hold_up_no_restart`, which fails on 0.6.0.
