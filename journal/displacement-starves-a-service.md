# A reservation that displaces a stopped job starves a service (open)

**Found by:** A model, testing [the fix that caused it](new-reservation-waits-for-neighbours.md).

**How it shows.** On a cache of 256 MiB a batch job is stopped, and a run then reserves 160 MiB. An unreserved service falls from 30 MiB to 4, where its fair share is 45, and stays there while the job is stopped. Status shows nothing.
Before that fix the reservation was refused. A smaller reservation beside a stopped scan squeezed the service then too, to 16 MiB against 7 now.

**Cause,** by reading. The service is squeezed before the job is displaced, so its claim shrinks, and the stopped job keeps 84 MiB of frames.

**Still open.** No fix was tried, and it has no test yet.
