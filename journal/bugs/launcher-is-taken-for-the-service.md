# Without `--owner`, a busy launcher kept its service's reservation (open for some launchers)

**Found by** a model, in 0.6.0.

**How it shows.** A large launcher with a thread or an event loop stays the owner, and the service has only unreserved cache.

**Cause,** [known](busy-launcher-owns-the-reservation.md). Its memory and its threads look just like those of a service with a large helper.

**Fix.** Their sockets differ. An owner that uses under half of the reservation now yields if it neither listens nor has a socket of the network, while a larger program that the run started listens and could use the cache. It takes the reservation back if it later listens itself, or becomes the larger.

Our first rule asked for no size, and was final. A model that tested it showed a service that started a small exporter while it loaded, and so lost its reservation for good.
The second called the loan in when the borrower ended. Another model showed that the launcher's next service then never became the owner. So only the lender's own growth counts now.

| Other rule | Why not |
|---|---|
| The one that misses most, or is largest | A service's batch helper does both |
| An owner that uses no processor time yields | So does a service between requests, and its pages must stay |
| The helper gets what the owner leaves empty | Reserved frames would be lent, and come back only at the link's pace |

**Cost.** A service that is reached only through pipes, and starts a larger helper that listens, now needs `--owner`. So does one that loads beside such a helper, if the host daemon restarts before it listens, since the loan is not recorded.

**Still open** if the launcher has such a socket too, or the service listens to nothing. Then nothing that the kernel shows tells the two apart.

**Tests.** `test_or_if_the_service_listens`, whose second case is expected to fail, and the two after it, in `tests/faults/cache/test_kept_reservations.py`.
