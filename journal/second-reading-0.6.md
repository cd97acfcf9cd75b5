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
