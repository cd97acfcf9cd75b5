# A service that maps a buffer for each request lost its share

**Found by:** A model.

**How it showed.** On 128 MiB of cache, a service without a reservation reads 20 MiB at random, and 50 times a second maps, fills and unmaps 256 KiB.
Beside a job that reads 160 MiB at random, it falls to 1.5 MiB within 4 s and stays there. Its fair share is 64. It did not show with buffers of 32 KiB, or on a cache of 512 MiB.

**Cause.** A run's claim is its valued pages, an eighth more, and half a window, whatever its quota. The buffers are streams, for which frames are filled ahead and kept free: up to 850 free ones in a trace.
Those push valued pages out, which lowers the claim, and so on down to the window.

**Tried.** Adding those frames to the valued pages of a service that counts as reusing. With 256 KiB it then sank more slowly, to 12 or 13 MiB after 15 s.
With 1 and 4 MiB it still fell to 1.5, perhaps because it then counts as filling. That was undone.

**Fix.** [A service's frames count as used](../benefit.md), whatever it does with them: its claim and its curve both allow for the most that it has lately needed beyond its pages, and its pages count while it fills.

**Test.** `test_a_job_takes_nothing_from_a_service_that_maps_a_buffer_for_each_request`, in `tests/faults/cache/test_fence.py`, and the `shapes` case of the simulator.
