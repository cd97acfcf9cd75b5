# Without `--owner`, a busy launcher keeps its service's reservation (open)

**Found by** a model, in 0.6.0.

**How it shows.** The launcher stays the owner, and the service has only unreserved cache.

**Cause,** [known](busy-launcher-owns-the-reservation.md). No rule has been found that tells such a launcher from a service with a large helper. There is no test, since it would have to expect the opposite of that service's.
