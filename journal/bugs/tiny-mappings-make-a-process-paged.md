# A 33rd tiny mapping made a process paged

**Found by** a model.

**How it showed.** A process far below 9 MiB became paged, and so could no longer start `sudo`.

**Cause.** The table of early mappings had 32 entries.

**Fix.** It has 512, and only those that have been used are searched. A 513th mapping still makes the process paged.

**Test.** `test_hundreds_of_tiny_mappings_leave_it_small`, in `tests/programs/behaviour/test_small_processes.py`.
