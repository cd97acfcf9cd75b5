# A second reading of the tests that changed for 0.6.0

A model that had written none of it compared the tests and the promises with 0.5.0's, up to `8565bc4`. It mostly read. Where a row gives a figure, that was run on one loaded machine.
[Another check](check-0.6-programs.md) has the earlier changes inside programs. The mends that the reader made itself are marked †.

*Obsolete* means that the release set out to remove the behaviour. The row says by which aim.

| Test or promise | Verdict |
|---|---|
| **Hosts** | |
| `test_identity.py`, `test_copied_disks.py`, `test_isolation.py` and `test_returned_room.py` expect kept pages or a command, where they expected freed room | As strict, for the aim "by default no grant destroys an ended boot's pages". `test_reboots.py` demands the room back in all three ways |
| They expect service, where they expected `HOST_REFUSED` | As strict. Each boot owns its pages, so nothing is left to refuse, and the first machine's programs are still judged. Two now also page on the clone |
| The two tests of a machine that has only the key, now one | As strict |
| `test_a_donor_misses_a_hosts_moves_and_reboots` | **Was looser:** it had lost its verdict, its longest case and a precondition. All are back †. It then showed that a daemon which stops just after its start told no donor, in 29 of 75 tries. After the fix †, in none |
| The tests of 0.4.0's programs, names, tickets and stores | Obsolete: "delete the code that keeps a store usable by 0.4.0". `migration_test.cpp` still opens each earlier store whole |
| The unit tests of ended boots and of the shelf | Obsolete, by the first aim. `BootsTest` has what is left |
| `APullFromBeforeAReboot…` | **Looser in effect.** The new boot is another owner, so the names can no longer meet |
| The state of another format, in a partition's file | As strict. A feature's bit has taken the place of the channel's number |
| A backup that starts while the daemon is away, as a limit | **Did not hold.** From a container it freed all 20 copies of a living program, which got `SIGBUS`. Fixed, with a test. Where it can see younger programs it still kills them, as the manual says. That is a choice: a refusal would leave them waiting |
| A clone of a running machine, as a limit | Holds, but was understated. By reading, both daemons pass at any address, and share keys and versions, as in 0.5.0. It is now a rule of promise 2 |
| **Stores** | |
| Donors of 512 MiB or more are `unbacked` in tests | **Looser.** That is the default size: such a donor had no huge page, where one of 128 MiB had 130 MiB of them. Deaths, pauses, restarts and mixed faults have their memory again †. The other default fleets, and those of `tests/system` and `tests/programs`, do not |
| `ItIsMappedInHugePagesOrSaysHowMuchIsNot` | New. It passes with no huge page, and no other test demands one |
| `test_donors_that_stall_while_their_cgroup_fills…` | **Was deleted, and its bug was back:** 2 and 5 of 24 donors were killed. Fixed, and the test is back |
| `test_a_donor_whose_tmpfs_is_nearly_full…` | **Was deleted, and its bug is back:** 4 MiB were granted, against 60 beside a dead donor. It is now a [known bug](bugs/one-full-tmpfs-stops-allocations.md) |
| `test_the_room_for_repair_is_safe_from` | **Was looser** for a while: it could pass with nothing granted. Each donor now has a share before they compete † |
| The tests of the shelf, the stock, shared room, a falling limit and a tmpfs that fills under a donor | Obsolete: a donor "lends what it has taken, and gives none back unasked". So are the simulator's fourth hindrance, and "out of memory" in promise 5 |
| A sparse copy on a full tmpfs is refused, where it was served | **Weaker behaviour,** which follows from that aim. The refusal comes before harm, and the store is then judged alone |
| A size that does not fit; `test_limits.py`; `test_up_down.py`; a store cut while stopped | As strict, for the new behaviour |
| `test_misplaced_pages.py`, `test_backups.py`, `store.py`; the matching tenancy | As strict. Foreign pages get their new place's checksum, and a unit test tries 598 tenancies |
| The checker lets a shrinking donor exceed its capacity | Needed. At other times the two figures are equal |
| `test_room_for_repair.py` | Unchanged |
| **Copies and status** | |
| `test_forged_pages.py` | Stricter for a forgery that was read: the forger's store must then serve alone. The expected failure for one that nobody has read is gone, as a limit |
| What a liar can hide | Holds for a page that changes after a check. A fork while the other holder is away, and a new daemon's forgetting, are choices of cost. Promise 5 states both |
| `test_unseen_nodes.py`, `test_rescue_without_seeds.py`, `test_after_a_loss.py` | As strict, or stricter. The first two wait for the list of members to be saved |
| A cut-off seed's zero, as a limit | **Did not hold,** since status knew of silent donors. Fixed |
| **Simulators** | |
| `recover()` lets donors grow | **Looser,** and added after seed 16 failed. It needs a lost page, a dead donor and an overfull fleet. The wait is 0.5.0's, and promise 1 now states it. The dice have changed again, and none of 500 seeds now meets it |
| `corrupt_pages` | **Slightly looser:** 60% of its strikes spare the labels, so as to reach named losses |
| Each seed draws other faults | As strict. No test pins one seed. `plant_bugs.py` had two stale edits, now mended, and we did not run it |
| The fleet model reads back for nothing | A stub, and called one. Its figures for a donor's return leave that traffic out |
| The cache's simulator; the service with request buffers | As strict, and stricter |
| **Formats** | |
| The wire's security tests and fuzzers | Stricter |
| `test_layouts.py`, for `formats.json` | Stricter once a release is recorded. Until then it compares with nothing |
| `test_rolling_upgrade.py`, for `upgrade.py` | It is in the suite, as the old one was not. But its load is **lighter:** no allocator, no `mremap`, and no repair between releases. With those put back it passed once in each order, too slowly for the suite |
| **Inside programs** | |
| Resumed forks | We found no way to a wrong byte, by reading. The tests are as strict. **Promise 4 is weaker:** `fork` can return a child that is then killed, where it gave `ENOMEM`. A lead: a page that repair gave up on its way becomes dirty under the hold, so a resumed child would get `SIGBUS` there |
| Low code that takes `SIGSYS`, as a limit | **Did not hold:** it gave an old byte, where 0.5.0 did not. Fixed. Static children can no longer catch that signal, so their tests use another |
| A static child's `seteuid` and `exec` | Holds: the new program could take those ids natively. Not run |
| `mremap` at the limit on mappings | Stricter tests. Beside inline calls or `dlopen` it can **still lose its destination,** which only the manual says |
| `test_awkward_traps.py`, mimalloc's blocks, hidden plugins | Stricter |

## The miss path, the pools, restarts and groups

A model that had written none of it read each change to an existing test or promise from `86264a3` to `6804fe9`, and those of [placement in groups](groups.md), before it was merged. Its own mends are marked †.

| Test or promise | Verdict |
|---|---|
| **Promises** | |
| Promise 1: a second donor may go once `single_copy_bytes` is 0 | **Weaker.** `unchecked_bytes` must be 0 too, since copies now [count by their labels](restarts-by-labels.md) after a donor's or a host daemon's restart. The changelog has the upgrade step. No shipped alert watches the new figure |
| Promise 5: copying starts after 3 s | **Weaker** for a donor that was stopped in order: its pages stay single for 15 s. The ten minutes stand |
| Promise 5's 0.6 Gbit/s, and the manual's formula for a repair's time | **Optimistic with groups.** Among 40 modelled donors, copying took 4.5 and 5.3 s, against 3.5 and 4.0 when scattered, with 8-15% more to copy |
| **Known bugs** | |
| `starved-donors-are-blamed` | **Was removed, though only partly fixed.** A lone starved donor is still called deaf, in 20 runs of 20. It has a narrower line and an expected failure † |
| `fork-holds-up-allocations` | Fixed for the trigger that the README named. Other threads still wait until the donor is found silent, which only its entry says |
| `daemon-holds-up-allocations` | Rightly narrowed |
| The three marks in `test_room_for_repair.py` | Removed from tests that are otherwise unchanged. A forgotten host now gets no room in an overcommitted fleet, which promise 1 already allowed |
| **Real daemons** | |
| The rig's `has_two_copies` also waits for the checks | Stricter as a verdict, and **looser as the wait before a second fault,** just as promise 1 is. `test_an_old_store_counts_for_nothing_that_it_lacks` keeps the former rule for old stores |
| The rig's `status`; `test_long_waits.py`; `test_slow_forks.py`; `test_package.py`; the scribbling neighbour | As strict, or stricter |
| `test_library.py` | As strict, with one more exported function |
| The updater in `test_observing.py` writes 35% of what it reads | Another workload, and the same assertions. The former one's writes are now foreseen, which was the aim |
| `test_a_stopped_donor_is_waited_for…` | **Was looser:** it allowed 16 MiB to be pulled early, for a cause that has since been fixed. It allows none again †, and passed 21 runs of 21 |
| `test_a_flapping_donor_starts_no_repair…` first waits for even loads | As strict, by reading: no page may be pulled once the flapping has begun. Moves off a donor that is called ailing would still fail it |
| Tests that kill a donor by name | By reading, groups leave no victim empty: those fleets have at most eight donors, so hosts still scatter. The four older tests with more harm every donor |
| Groups under faults | So only `test_two_deaths.py` kills a group's donor. We forced groups on for the mixed faults, the rescues and the room for repair, and 42 of 43 passed. `test_no_room_is_kept_for_a_host_that_stopped_just_after_its_job` was granted 84 MiB after 88 in 2 runs of 5, and in none of 16 when scattered. The cause was not sought |
| **Unit tests** | |
| The long directory, and two tests of placement | Moved, and as strict |
| `wake_rounds_test.cpp` | Obsolete: [stripes](stripes.md) replace that code |
| `AServiceGoesFirstButStarvesNobody` | Obsolete, since [classes share no pool](pools-by-class.md). Its successor demands equal shares as tightly |
| Scattered dirty pages share a message; 30 repairs at once, for 16 | As strict: both still demand exact counts |
| **Simulators** | |
| `test_300_modelled_hosts_fill_a_new_donor_and_then_stop` | **Looser, and groups fail its former form.** The model now lets the fleet fall quiet before the donor joins. Without that it copies 5.57 GB against a limit of 2.68, and with it 2.20. So about 4% of what is stored moves again after processes start together. A new assertion bounds that at 8% |
| Two copies after damage | **Looser** for rot and forgery, which now wait for the checks. Without that allowance for rot in a running donor, 5 of 500 seeds fail the new check of labels. Stricter for old, torn and empty stores |
| A label may bear its body's former salt | Right: the store accepts it too |
| Half the old stores are torn, and half the seeds use groups | More cases on as many seeds, so each former case comes half as often |
| Overlapping orders, stripes and the fuzzers | As strict |
| `plant_bugs.py` | One of its 17 bugs no longer applied. Mended †, a parent's dirty pages that leave early are caught by only 3 of 540 seeds, before groups. We did not run the other 16 |
