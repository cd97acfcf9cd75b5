# A busy job with pinned pages keeps a reserved service waiting (open)

**Found by** a model, testing the unchanged programs of 0.7.0.

**How it shows.** In a cache of 64 MiB, a job registers 40 MiB with io_uring and sweeps 16 MiB more. A service with `--reserve 44M` was neither started nor refused in 25 s, and the job was not killed. 0.6.1 does the same.

**Cause,** by reading. The ledger takes each frame that the job gives back for progress, and resets `last_gathered`, although the job takes as many again by overdraft. So `kGatheringTimeout` never passes. The job always finds a frame, so `judge_pins` spares it.

**Lead.** No fix has been tried. Count only a net gain of frames as progress.

**Test.** `test_a_service_does_not_wait_for_a_busy_job_with_pinned_pages`, in `tests/faults/cache/test_starts_beside_pins.py`, is expected to fail. Executable pages stand for the buffers.
