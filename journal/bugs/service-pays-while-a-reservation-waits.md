# A service lost its pages while a new reservation waited for a job

**Found by:** A model.

**How it showed.** On 128 MiB of cache and a link of 300 Mbit/s, a run reserved 64 MiB beside a job with dirty pages. An unreserved service fell from 20 MiB to about 10, in 3 runs of 4, though its fair share was 31.

**Cause.** While a reservation is gathered, a process that gives no frame for 25 ms counts as stalled, and all others make up for it. A slow job has such gaps. In each, the service's target was 256 KiB.

**Fix.** Runs of the latency class keep what they have of their fair shares meanwhile. They yield only once the reservation has had no frame for a second, which means that the host lacks the memory to displace the job.

**Cost.** A reservation that only a service could have served at once now waits for the slow job, or half a second for a stopped one. Batch runs still make up for each other.

**Tests.** `test_a_service_does_not_pay_while_a_new_reservation_waits_for_a_job`, in `tests/faults/cache/test_fence.py`, and `ServiceMakesUpForAStoppedJob...` in `tests/cache_sim/ledger_test.cpp`.
