# `set PID` overlooks small processes (open)

**Found by** a model, testing the unchanged programs of 0.7.0.

**How it shows.** Given the pid of a wrapper script, `set` said that no host had such a run. Where a paged process on another host had that number, it took the reservation from that one's run.

**Cause,** by reading. `ask_about_run` (`explain_set.cpp`) picks the host by the partitions in its status, which list only paged processes.

**Lead.** No fix has been tried. Ask every host about a pid, and refuse if several know it.

**Test.** `test_set_finds_a_run_by_a_process_that_is_too_small_to_be_paged`, in `tests/faults/hosts/test_runs_by_pid.py`, is expected to fail. It shows the refusal, since its hosts share their pids.
