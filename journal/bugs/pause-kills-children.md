# A pause of the host daemon for over 10 s killed children of `fork`

**Found by** a model that tested 0.6.0. After `SIGSTOP` for 11 s, forks that had been under way returned children that were killed.

**Cause.** A child's handshake waited 10 s for its partition, and the daemon's own pause counted.

**Fix.** That wait is counted in steps of 100 ms, so a pause uses one. Once the kernel has reported the fork it has no limit, so a busy daemon kills no child either.

**Test.** `test_a_long_pause_of_the_daemon_kills_no_child`, which fails on 0.6.0 if the pause meets a fork at that step.
