# A run overrode the user's settings of `malloc`

**Found by** a model, in 0.6.0.

**How it showed.** With `MALLOC_MMAP_THRESHOLD_=131072`, a heap grew to 93 MiB where it natively takes 34, and `malloc` failed under a `--commit-limit` of 76.

**Cause.** The library set three options with `mallopt`, whatever the environment said.

**Fix.** It leaves out each that has its variable, or its entry in `GLIBC_TUNABLES`.

**Cost.** Low thresholds mean more calls to the host daemon.

**Test.** `tests/system/test_malloc_settings.py`.
