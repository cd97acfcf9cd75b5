# Without `--owner`, a busy launcher keeps its service's reservation (open)

**Found by** a model, in 0.6.0.

**How it shows.** A large launcher with a thread or an event loop stays the owner, and the service has only unreserved cache.

**Cause,** [known](busy-launcher-owns-the-reservation.md). Its memory and its threads look just like those of a service with a large helper.

**Tried, and taken out.** Their sockets often differ. So an owner with no listening or network socket yielded to a program of its run that listened. Models that tested this broke three versions in turn:

| Version | What went wrong |
|---|---|
| It yields for good | A service that started a small exporter while it loaded lost its reservation |
| It yields only to a larger program, and takes the reservation back once it listens or is the larger | When the borrower ended, the launcher was the larger, and its next service never became the owner |
| The borrower's end does not count | A service that had lent it kept 3 of 160 MiB if the host daemon restarted meanwhile, or if it only swept its memory, since it then never held enough to own again |

Each took the reservation from a service that had it on 0.6.0, at a moment that its user could not foresee. That is worse than the old bug, which shows at every start and which `--owner` cures.

| Other rule | Why not |
|---|---|
| The one that misses most, or is largest | A service's batch helper does both |
| An owner that uses no processor time yields | So does a service between requests, and its pages must stay |
| The helper gets what the owner leaves empty | Reserved frames would be lent, and come back only at the link's pace |

**Test,** expected to fail: `test_or_even_if_it_is_not` in `tests/faults/cache/test_kept_reservations.py`.
