# Each `exec` leaked a descriptor under a filter on `fcntl`

**Found by** a model.

**How it showed.** Under a filter that fails `F_SETSIG` or `F_GETSIG`, programs began with descriptors that nobody had given them.

**Cause.** The new program knows the descriptor of the run's tie by a mark, which could not be set or read.

**Fix.** The descriptor is handed on only if its mark can be read back. Otherwise the process has no tie during the `exec`.

**Test.** `test_exec_leaks_no_descriptor_under_a_filter_on_fcntl`, in `tests/programs/behaviour/test_small_processes.py`.
