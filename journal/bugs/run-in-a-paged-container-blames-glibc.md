# `farfence run` in a paged container blames glibc (open)

**Found by** a model, testing the unchanged programs of 0.7.0.

**How it shows.** An image with its own farfence got an annotation. Its `farfence run` ended with status 126, and "this build of glibc 2.36 is not supported".

**Cause,** by reading. `find_preload_library` (`launch.cpp`) knows an inherited library only by its own prefix, so both copies are loaded. The second finds libc patched already.

**Lead.** No fix has been tried. Know it by its file's name.

**Test.** `test_an_image_with_its_own_farfence_run_can_be_paged`, in `tests/faults/containers/test_unusual_containers.py`, is expected to fail.
