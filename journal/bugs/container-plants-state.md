# A restored or planted folder in the link's place kept the daemon from starting

**Found by** models, in 0.7.0: the planted folder by reading, and the restored one by trying it.

**How it showed.** With the default paths, `/run/farfence/state` is a link to `/run/farfence-state`. An operator restored a backup to the first path, or a container with a writable mount made `state/host` there.
Every start then ended with "both … hold a state", and all programs waited. With no state at the safe place, a planted file was refused for its format, a planted pipe hung the start, and a planted link led it to another file system.

**Cause.** Anything named `host` in the socket's folder counted as a state.

**Fix.** `identity-dir`, which no container sees, decides (`has_yet_to_move` in `src/host/state/state_place.cpp`). A folder in the link's place counts only if this host's key founded it.
If the safe place holds a state too, the last daemon must also have run in that folder, and the safe state must have no living process. That happens after a return to 0.6.1 with the link gone.
Anything else is left where it is and ignored, and the log says so.

**Cost.** Once a host has kept its state at the safe place, an operator's own link is followed only if it leads to this host's state. Set `state-dir` instead.

**What is left.** On a host that has no key yet, a planted folder with the record of a living process is still refused, since a lost key looks the same. A container that can write in that folder can also take the socket's own name.

**Tests.** The first three of `tests/faults/hosts/test_meddled_state.py`.
