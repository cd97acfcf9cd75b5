# A configured reservation of 0 discarded `--reserve`

**Found by:** a model, testing the terms of runs.

**How it showed.** With `name=0` among the host's `reservations`, a run of that name started without the reservation that it asked for, and nothing said so.

**Cause.** Admission saw a configured reservation, which takes the place of the run's own. The ledger takes a size of 0 to mean that there is none.

**Fix.** The setting is refused, with the cause. A host that has one must drop it before it upgrades; `--check-config` finds it.

**Test.** The case `--reservations=a=0` in `tests/system/test_config.py`.
