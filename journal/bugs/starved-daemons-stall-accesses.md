# Daemons that are short of cores stall accesses for over a second (open)

**Found** by a model, running the fault tests six at a time on two cores: 4 of 60 missed the second that is promised beside an ailing donor, by up to 0.4 s. **Open.**

**Cause,** inferred. A fault that needs a frame waits for the host's bulk threads and then for two donors'. Those have the daemons' lowest priorities, and
[waited up to 1.1 s for a core](../late-donors.md). No byte was wrong.

**Tried,** to show it alone, in one run each beside a firewalled donor. No fix was built, since bulk threads that come first would delay demand reads.

| The fleet has | Longest access, s |
|---|--:|
| One core, beside 30 busy loops at nice 0 | 0.26 |
| One core, beside 4 and 12 at nice -20, which the programs have too | 0.60, 0.84 |
| A quota of 10% of a core for all its daemons | 0.50 |
| A quota of 3% | 1.30 |

**In the test below, the ailing donor is not the cause.** Later runs under the quota of 3%, on a busy machine, gave these:

| | Longest access, s | Runs |
|---|--:|--:|
| Beside a firewalled donor | 0.7-4.1 | 17 |
| With no fault at all | 1.7-4.0 | 5 |
| Firewalled, and no daemon polls | 0.9-4.1 | 6 |
| Firewalled, and all threads have nice 0 | 1.3-2.6 | 6 |

Idle, the five daemons used 136-141 ms of processor time in 4 s, and the quota gives them 120. Most of that is the donors' main and control threads, which wake by the clock.
So no rule about donors can pass the test. Fewer wake-ups were not tried: they would only lower the quota at which the bound is missed.

**Test.** `test_no_access_waits_a_second_beside_a_firewalled_donor` in `tests/faults/donors/test_short_of_cores.py`, an expected failure. It uses the quota of 3%, which takes nothing from other tests.
A quota holds up every thread alike, so it shows the missed bound, and not that cause. Better priorities alone would not make it pass.

`test_a_whole_rack_is_firewalled`, in `tests/faults/network/test_stalls_beside_bad_links.py`, shows it too. With three fleets of 39 donors on four cores, at a load average of 100 to 260,
it missed the second in 6 of 19 runs, with up to 4.2 s. Its fault otherwise costs 0.3 to 0.4 s.
