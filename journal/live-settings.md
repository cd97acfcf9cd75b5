# Changing a running host's cache

A new `cache` or configured reservation used to need an edit on the machine and a restart, during which every miss waits.

| Option | Verdict |
|---|---|
| Reread the file on a signal or a command | One source of truth, but two steps, one of them on the machine. A daemon that is configured by flags could not be changed |
| The daemon rewrites its file | It would fight whatever deploys that file, and lose its comments |
| The change lasts until the next restart | A crash would then take a service's reservation away |
| **Keep each change on disk, with the value that it replaced** | Kept. It holds until that setting is edited, as a donor's `resize` does |

A change is judged by the code of `--check-config`, which reopens the recorded runs on a trial cache. So nothing is accepted live that a restart would find short.
It is saved before it is applied, and a kill in between leaves it to the next daemon.

A smaller cache needed no new mechanism. The free count goes below zero, and the targets win it back.

The tests are in `tests/faults/cache/test_live_settings.py`. The manual's loop for rebooting donors has not been run on real machines.
