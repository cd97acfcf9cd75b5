# A second reading of the tests that changed for 0.5.0

A model that had written none of these changes compared them with 0.4.0's tests.

| Change | Verdict |
|---|---|
| The drain tests excuse a status just after a silence | Needed, and the stores are now judged too. But a silence *after* the status excused it as well. It no longer does |
| `store.extents` merges a donor's copies of one extent | As strict. The promise is for each page, and the old form took whichever copy came last |
| The simulator counts spares | As strict, since every free of one is checked. Seed 434 fails at `808198b` with the step that first showed it, and passes there with only this change |
| The simulator's `Frame::dirty` | As strict. It names the same pages as before |
| The coping host of the rescue's unit test reports repairs | Right: one that reports none has its own test. The old test's beats, 6 s apart, had gone, and are back |
| The tests of refusals wait for the log | **Looser:** a repeated line could come too late to be seen. They now count once a later line has come |
| The fork whose last copies no donor can reach has a parent of 256 MiB | **Looser:** two donors of 512 MiB had no room for it anyway. They now have, and the cause must be `replicas` |
| `test_swap`'s fixture | The same assertions. It was only read |
| The one-second bound needs sound donors in two domains | Right. Without them no write can have two copies, and a read may need a frame that only a write frees |
| Donors in a cgroup of 300 MiB may grant 128, not 100 | Looser for the figure, and right: granted memory is now taken, so 110 is real use. No donor may be killed, as before |
| No test lowers a cgroup's limit below what was granted | Right for writes, which cannot lack memory that is taken. The old test fails on unbacked donors, whose capacity does not follow the limit |
| The copying threads must progress, not end in 10 s | As strict about the livelock, and they must still end |
| A divided reservation is sampled once its workers settle | **Looser.** It is [strict again](bugs/divided-reservation-loses-pages.md) |

## What had been loosened earlier

| Excuse | Now |
|---|---|
| 32 MiB more for the program whose `fork` is refused | Gone. It passed 23 of 23. The failures had been with half its cache |
| The CPU quota's test passed if no thread spun | It wants exactly one |
| The long wait was tested only in the latency class | Both classes are. A batch program may wait for a frame or a donor, since a scan's reads go through the frozen pool |
| The soak admitted refused allocations on every fleet | Only on those that can lack room. Three short runs on roomy fleets had none |
| The simulator's two excuses for a repair without room | Gone, with their bugs |
| Relatives get 384 frames beyond a limit | Stays. That is the least window, which the manual promises them, and the test wants exactly that |
| The flapping donor has its own session | Stays. It is how systemd starts one. A donor that takes over 3 s to load is not flapping but down, and is rightly repaired |
| The evictor's tracer has nice -20 | Stays. It is the instrument, and holds the evictor at every call |
| An imitated idle `/proc/stat` | Stays. No thread spins on a busy machine, so with the real file the tests that forbid spinning would prove nothing |

## New cases

**Reordered and repeated packets.** In `network/test_reordering.py` the tunnel delays a tenth of all packets by up to 2 s, and sends half of those on time too, while nodes die and restart. Nothing failed in 10 runs.

**A reservation whose owner discards and protects.** Its samples and the count at each eviction never came within 32 pages of it. A recorder that also calls `mremap` is still not judged:
in two runs of three, one eviction left it short, by 1 and by 14 pages. It frees up to 128 pages at once by moving over them, which the promise allows and the count cannot tell apart. That was **not traced.**

## Tests that failed now and then

**The modelled nodes that find their link's rate** failed at `9e6ffcd` with a p99 of 705 µs. One donor had come out of the cold start believing 2.51 Gbit/s of a link of 2, where the others had 1.97-2.01,
and still did when the repair began. Its second then had a p99 of 3.1 ms, and 85 messages were dropped. Inferred: a probe's rate counts as borne once 40% of it passes without a queue, and only a queue of 100 ms undoes that.
It costs only time, and was not changed. The model is deterministic, so a commit passes always or never. On a later commit, 101 seeds had 352-438 µs.

**The firewalled donor, the slowness that all donors share, and the wait of an unserved child** passed 16 of 16, with four fleets on four CPUs. **No cause was found.**
The first took 52-66 s there. Its last recorder must fill 96 MiB through 4 MiB of cache within 60 s, which its twin on a slow link has once missed with seven fleets on four CPUs.

**The soak** gives its `mremap` recorder 60 s for 1,000 steps. On two crowded CPUs that took 50 s, and 34 on 0.4.0, so it fails beside other fleets, though the recorder keeps moving.
