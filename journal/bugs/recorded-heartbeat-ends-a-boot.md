# A recorded heartbeat let a stranger end a living boot (fixed)

**Found by** a model, which tried what [the journal](../donors-keys.md) had only reasoned.

**How it showed.** One heartbeat of a real 0.6.1 host was recorded on loopback. The fleet was upgraded, and its donors admitted, with `free-ended-boots = true`. A second host, which had only the cluster key, then sent the recorded `home` as its own.
The first host's daemon was paused for 15 s. All three donors freed its copies, and its program died of `SIGBUS`.

**Cause.** Donors take a host that calls from the same `home` for the next boot. 0.6.1 sent that hash unencrypted, and it never changed.

| Option | Verdict |
|---|---|
| Compare names and addresses too | Whoever can record the traffic can use both |
| Derive another `home` in every upgraded host | It would reach the donors of 0.6.1 unencrypted, and any stranger that poses as a donor |
| The next boot signs its claim | Not built. It needs a new part of the heartbeat, and a change of `home` all the same |
| Change it as soon as the key file does | Not built. Donors note a `home` only when a daemon joins, which is also how they tell a clone |
| Derive another in a daemon that starts with a key file which checks donors | Chosen. Only admitted donors ever read that one |

**Cost.** The steps for admitting donors end with a restart of each host daemon. New fleets need nothing.

**Test:** `test_what_a_host_said_before_lets_no_stranger_pass_for_its_next_boot` in `tests/faults/upgrades/test_first_admission.py`. The steps above, with that restart, also kept every page.
