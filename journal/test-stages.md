# The test stages

`make test` installs what is missing, builds, and runs the stages as root. `scripts/test STAGE` runs one.

| Stage | Runs |
|---|---|
| `unit` | GoogleTest programs, the [simulator](simulator-coverage.md) and the cache's simulator |
| `system` | The commands, the library, the package and [real programs](../docs/programs.md), on local clusters |
| `faults` | [The promises](../docs/guarantees.md), with nodes killed, paused and cut off |
| `starved` | The same with far too little processor time. It runs only if it is named |
| `sanitize` | The quick unit tests again, and five seconds of each fuzzer, under the address and undefined-behaviour sanitizers |
| `debian13` | From Debian 12, the whole build in a Debian 13 system that it makes under `build` |
| `glibc` | From Debian 12, the behaviour cases on glibc 2.41, and on a Red Hat build of 2.39 if `micromamba` is installed |
| `lint` | clang-format, shellcheck, flake8, mypy and clang-tidy. `scripts/lint FILE` runs clang-tidy on one file |
| `compile` | `sanitize`, `debian13` and `lint`, side by side, which is how `make test` runs them |

A test that is marked `guest` runs in a small emulated machine with one of Debian's kernels, as part of its stage. `tests/guest_machine.py` says how.

`scripts/guest` boots Debian 13 in QEMU and runs `tests/guest`, which need a machine to themselves. They install the package, follow
[the recipes](../docs/deploy.md) under systemd and Docker, and have the kernel merge, migrate and swap clean pages. `scripts/guest COMMAND` runs anything else there.
