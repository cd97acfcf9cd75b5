# A donor's spare memory starved its neighbour's repair

**Found by:** A model, testing how donors count their memory.

**How it showed.** Two donors shared a tmpfs with room for all the copies of a third. After that one stopped, pages stayed single and writes waited, although `ok-to-stop` had said yes.

**Cause.** A donor keeps memory ready for forks while its own and the free memory make up its size. Once it held its whole size, that stayed true with nothing free, so it never gave any back.

**Fix.** They must make up more than its size. Giving memory back leaves that sum as it is, so the rule does not flap.

**Cost.** A donor whose tmpfs or cgroup holds only just its size keeps nothing ready, so forks wait for it to take memory.

**Test.** `StoreTest.ItStocksUpForAForkOnlyWhileMemoryIsAmple`. The finder's run on real daemons was repeated, and ended with two copies.
