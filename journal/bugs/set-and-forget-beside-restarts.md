# Two reports about `set` and `forget` that did not repeat

**Found** by a model, on a build that was never released. Another tried both on this one, and changed no code.

**`set` waits for ever if the host daemon dies.** While a `set` waited for frames, the daemon was killed, stopped in order, or paused. Each time `set` ended within 2 s, with status 1 and "host0: no answer". If the daemon was restarted at once, the new one carried the command out.
`test_a_set_ends_when_its_host_dies` in `tests/faults/cache/test_run_terms.py` keeps it so.

**A donor that restarts within 0.5 s of `forget` brings the forgotten one back.** A seed was restarted just before the command, and just after it. The forgotten donor stayed out of the status for the 6 s that we watched.
The store's list of donors does lag by up to 0.5 s. But a remembered address is only called, every 10 s. It is neither listed nor offered rescues until it answers.
