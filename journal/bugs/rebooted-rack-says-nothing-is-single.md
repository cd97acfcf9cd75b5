# Status vouched for two copies after a host rebooted with the seed

**Found by:** A model.

**How it showed.** As [with the seed alone](rebooted-seed-says-nothing-is-single.md), `single_copy_bytes` was 0 during repair, and the next reboot lost pages.

**Cause.** One host passed for all. But a rebooted host knows only the seed, and leads to no other node.

**Fix.** A zero needs answers from donors in two failure domains. Or one of them must be 10 s old, which the first attempt left out. A fleet with one domain then never showed zero, and an existing test failed.

**Cost.** An idle fleet with one domain left shows null for 10 s after its donors start.

**Left.** If seeds in two domains all reboot together with a host, a zero can still be false for a moment. So it can if a seed and a host come back cut off from the rest for 10 s.

**Test.** `Health.AHostThatRebootedWithTheSeedVouchesForNoOther`.
