# Under an older glibc, `exec` through a static program fails (open)

**Found by** a model, testing the unchanged programs of 0.7.0.

**How it shows.** Each dynamic program that `gosu` or `busybox` started ended with "LD_PRELOAD must name libpthread.so.0". As a liveness probe, that gets the service killed.

**Cause,** by reading. `invite` (`launch.cpp`) adds `libpthread.so.0` by the program's loader. A static program has none, and hands on an `LD_PRELOAD` without it.

**Lead.** No fix has been tried. Go by the image's loader.

**Test.** `test_a_health_check_may_go_through_a_static_program`, in `tests/faults/containers/test_older_images.py`, is expected to fail. It runs in the stage `older_glibc`.
