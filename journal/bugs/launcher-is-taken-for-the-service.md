# Without `--owner`, a busy launcher kept its service's reservation (open for some launchers)

**Found by** a model, in 0.6.0.

**How it shows.** A large launcher with a thread or an event loop stays the owner, and the service has only unreserved cache.

**Cause,** [known](busy-launcher-owns-the-reservation.md). Its memory and its threads look just like those of a service with a large helper.

**Fix.** Their sockets differ. An owner that uses under half of the reservation now yields if it neither listens nor has a socket of the network, while a program that the run started listens and could use the cache.

| Other rule | Why not |
|---|---|
| The one that misses most, or is largest | A service's batch helper does both |
| An owner that uses no processor time yields | So does a service between requests, and its pages must stay |
| The helper gets what the owner leaves empty | Reserved frames would be lent, and come back only at the link's pace |

**Cost.** A service that is reached only through pipes, and starts a large helper that listens, now needs `--owner`.

**Still open** if the launcher has such a socket too, or the service listens to nothing. Then nothing that the kernel shows tells the two apart.

**Tests.** `test_or_if_the_service_listens`, whose second case is expected to fail, and `test_a_service_that_listens_stays_the_owner_though_its_helper_does_too`, in `tests/faults/cache/test_kept_reservations.py`.
