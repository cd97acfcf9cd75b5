# Which test checks which promise

The promises are in [guarantees.md](../docs/guarantees.md). Tests are in `tests/faults` unless a path is given.

## 1. One donor's loss loses no data

| Covers | Test |
|---|---|
| A donor killed, paused or cut off, one way or both, at any moment under load | `donors/test_deaths_and_pauses.py`, `network/test_cuts.py` |
| One donor alone: writes wait, reads go on, and status shows `HOST_BLOCKED` with the reason | `test_no_frame_is_reused_on_the_word_of_one_donor`, `test_without_a_second_copy_writes_wait_and_reads_go_on`, `test_writes_that_wait_never_take_the_frames_left_for_reads` |
| A whole failure domain destroyed | `test_a_whole_failure_domain_is_destroyed` |
| A second donor's death, once status shows `single_copy_bytes` 0 | `test_two_copies_in_status_means_that_a_second_donor_may_die`, `test_a_starved_host_does_not_vouch_for_a_paused_donor` |
| `forget` without `--force`, even if the host is starved of processor time | `test_a_starved_host_does_not_let_the_last_copies_be_forgotten` |
| One donor paused while its partner dies in mid-copy, if the first returns | `test_one_donor_pauses_and_its_partner_dies_in_mid_copy` |
| Every donor process killed at once, and restarted | `test_every_donor_is_killed_at_once` |
| A donor destroyed while copies move to new ones | `test_a_donor_is_destroyed_while_copies_move_to_new_ones` |
| A drain, with two copies throughout | `test_a_drain_never_leaves_fewer_than_two_copies` |

`repair/test_lost_pages.py` checks what happens when both copies are gone. If every seed is down, status says `NO_ANSWER` and its totals are null, so it vouches for nothing.

## 2. A process reads its latest write

| Covers | Test |
|---|---|
| A donor that returns with its pages, with old ones, or empty | `donors/test_restarts.py` |
| Torn or misplaced pages, damaged versions, records or header, a truncated store; at a restart or in use | `test_a_restart_with_a_damaged_store`, `test_a_store_is_damaged_in_use` |
| Old pages as the only ones left: `SIGBUS`, not old data | `test_old_pages_are_not_served_even_if_no_others_are_left` |
| The host daemon killed during paging, commit, discard, fork or repair, or while a program is stopped | `hosts/test_restarts.py` |
| A host daemon of another state format or channel version, which refuses to start and changes nothing | `test_state_of_another_format_is_refused_and_left_alone` |
| A child of `fork`, which sees its parent's memory as it was | `test_a_donor_dies_under_programs_that_fork` |
| With the library alone, a child of `fork`, which gets `SIGSEGV` and never zeros, also if it attaches again | `tests/system/library/contract_cases.cpp` |
| Lost packets, and hosts that disagree about who is dead | `network/test_cuts.py` |
| Pages made read-only, and read while no write-back can finish | `test_read_only_pages_that_await_write_back_are_read_and_outlast_the_host_daemon` |
| Small discards, `mprotect` and hints, racing eviction, `fork`, and the deaths of donors and of the host daemon | `calls/test_shortcuts.py` |
| An allocator's discards and growing thread heaps, racing eviction, `fork` and the same faults | `calls/test_allocators.py` |
| Programs started by `posix_spawn` or `exec` while daemons restart or pause. None is killed or given wrong arguments | `calls/test_starts.py` |
| Programs of an earlier release, while this one's daemons take over and give way again | `upgrades/test_rolling_upgrade.py` |
| Pages that the kernel writes to while they are being evicted | `tests/programs/behaviour`: `kernel_access_test.cpp`, `fuse_server.cpp` |
| `mremap`, `farfence_prefetch` and `farfence_read`, while donors and the host daemon die | `calls/test_moves_and_hints.py` |
| All of these faults overlapping | `test_mixed_faults.py` |

Every fault test checks every access against this promise.

## 3. A reservation is kept

| Covers | Test in `cache/test_reservations.py` |
|---|---|
| Neighbours in fault storms, with every page dirty, or in `fork` and `mprotect` loops | `test_against_busy_neighbours` |
| Neighbours that lock or pin more than the cache. Their calls fail, or they are killed and the log says why | `test_against_a_neighbour_that_would_hold_down_more_than_the_cache` |
| Neighbours that are stopped, or killed, in mid-fault | `test_against_neighbours_that_are_stopped_in_mid_fault`, `test_against_a_thousand_neighbours_killed_in_mid_fault` |
| Rubbish in a neighbour's channel, also as a new daemon takes over | `test_against_rubbish_in_a_neighbours_channel` |
| A new reservation, from whichever neighbours can give frames | `test_a_new_reservation_takes_frames_from_whoever_can_give_them` |
| A standing reservation, before its service starts and while it restarts | `test_a_standing_reservation_is_there_whenever_its_service_starts` |
| Failing donors, and a restarted host daemon | `test_a_reservation_holds_while_donors_fail`; `test_a_reservation_outlasts_it` in `hosts/test_restarts.py` |
| The owner's own children, behind wrapper scripts too, and through a restart of the host daemon | `cache/test_reservation_owners.py` |
| A service that restarts within ten seconds, beside a stopped neighbour | `cache/test_reservation_owners.py` |

The tests read the count of mapped pages from the kernel up to every 5 ms, and allow no sample below the reservation.
That count is not atomic, so a short reading is taken again at once, and a briefer dip would go unseen.
A process that frees pages may be short by those, and by any that were filled ahead among them. For such a recorder, `evictions.py` holds
the evictor at the end of each eviction while the kernel counts, so no sample has to be excused.

## 4. Memory is refused, never silently lost

| Covers | Test in `calls/test_admission.py` |
|---|---|
| Full donors; grants resume when memory is freed or a donor is added | `test_full_donors_refuse_and_grants_resume_when_room_returns` |
| Fewer than two failure domains | `test_one_failure_domain_is_not_enough`, `test_allocation_is_refused_while_a_second_donor_is_away` |
| A donor that has just returned is asked before anything is refused. One that is still down delays a refusal by 200 ms | `test_a_donor_that_was_down_is_asked_before_an_allocation_is_refused`, and its twin in `calls/test_forks.py` |
| Room kept back to repair the largest donor, with unequal donors and domains | `test_a_full_fleet_has_room_to_repair_its_largest_donor` |
| The same while a donor drains, or is dead when the host daemon starts | `test_a_drain_that_is_cancelled_leaves_room_for_repair`, `test_a_host_daemon_that_starts_after_a_death_keeps_the_same_room_back` |
| The same while a drain or a repair has left some donors over their share | `test_a_drained_donor_that_returns_is_not_filled_while_its_copies_take_the_room_for_repair` |
| A `fork` whose parent lies on full or draining donors. It waits while copies move, and leaves repair its room | `calls/test_forks.py` |
| A `fork` on very unequal donors under faults, refused only if their stores show no room for it | `soak.py`, `room.py` |
| Hosts that race for the last room | `test_hosts_that_race_for_the_last_room_lose_nothing` |
| Room that batch work leaves to services; limits of a run and of a process | `test_batch_work_leaves_room_for_services`, `test_limits_of_a_run_and_of_a_process` |
| A full tmpfs under the host's page tables: what is committed is served, and more is refused | `stores/test_full_tmpfs.py` |
| Room coming back from parents killed as they start programs | `calls/test_starts.py` |
| Room coming back from dead processes and rebooted hosts, and never on a timeout | `repair/test_returned_room.py` |

A `fork` that waits has its parent's repairs done first. It may be refused the very last room, because a moved copy needs two places on one donor, and others may take them first.

## 5. Two copies within ten minutes, while faults are served

| Covers | Test |
|---|---|
| Donors that die one after another; one that dies during a drain, or while the host daemon is away | `test_donors_die_one_after_another`, `test_a_donor_dies_during_the_drain_of_another`, `test_a_donor_dies_while_it_is_away` |
| Two donors destroyed in turn while the host daemon is dead or paused. Donors start to [rescue](../docs/architecture.md#rescue) its pages after 10 s of its silence | `repair/test_rescue.py` |
| Two donors that cannot reach each other | `test_repair_finds_a_way_round_two_donors_that_cannot_reach_each_other` |
| No copying of pages at rest for a donor that flaps, or a host that is cut off | `test_a_flapping_donor_starts_no_repair_of_pages_at_rest`, `test_a_host_cut_off_from_everything_waits_and_starts_no_repair` |
| Damaged pages, found by a read or by the scrub | `test_a_bad_copy_that_a_read_finds_is_mended`, `test_the_scrub_finds_bad_copies_that_nobody_reads` |

The tests require repair within a minute, with programs making progress meanwhile. They repair under 200 MiB, so the ten minutes for a full-sized donor rest on arithmetic.
`donors/test_ailing.py` checks slow, firewalled and full donors, and paths that drop large packets or refuse segmented ones.

## Between users and hosts

| Promise | Test in `hosts/test_isolation.py` |
|---|---|
| Nothing listens beyond loopback unless told to | `test_by_default_every_socket_is_on_loopback` |
| A local user cannot read keys, page tables, stores or another's channel | `test_a_user_can_read_no_key_page_table_store_or_channel` |
| Stores hold no page in the clear, and logs no key | `test_stores_and_logs_hold_no_page_or_key_in_the_clear` |
| A user cannot reserve past the operator's bound, or take another's standing reservation | `test_the_operator_bounds_what_a_user_may_reserve`, `test_a_user_cannot_keep_a_service_from_its_standing_reservation` |
| A user's runs together cannot commit past the operator's bound | `test_the_operator_bounds_what_a_user_may_commit_over_all_runs` |
| Bad or idle callers do not keep others from attaching | `test_bad_and_idle_callers_do_not_shut_the_door` |
| A host cannot read or free another's extents | `test_a_host_that_takes_anothers_name_frees_none_of_its_extents`; `src/donor/donor_test.cpp` |
| Nothing is served without the cluster key, replayed or reflected | `test_a_host_with_another_key_is_granted_nothing`; `src/net/security_test.cpp` |

## Running the checks

```sh
sudo /usr/bin/python3 -m pytest -n 8 tests/faults
```

Each test starts real daemons in a network namespace of its own, and cuts paths with nftables. Recording clients log
every access, allocation, fork and `SIGBUS`. A separate checker holds that record, the status samples and the kernel's
counts against the promises. Both also work on a real fleet, while you make the faults:

```sh
sudo tests/faults/record.py /dev/shm/record --socket /run/farfence/host.sock --seconds 60 -- --config /etc/farfence/farfence.toml
tests/faults/check.py /dev/shm/record
```

`check.py` exits with 1 if a promise was broken. Give it `--refusals` if the fleet lacked room or donors at some time, `--full` if
forks may have failed for that too, and `--loss` if both copies of something were destroyed. A record grows by a few MB a second.

`pytest -n 4 tests/faults/soak.py` overlaps all the faults for minutes, on nine kinds of fleet, each of which needs two cores. `SOAK_SEEDS` chooses their order.
Its `test_soak_with_changes` adds a container, replaces and revokes keys, and deletes stores and states, as `test_mixed_changes.py` does briefly.
`soak_services.py` does the same for threads that spin, donors that half work and a host daemon that stays away.

`scripts/test starved` runs the fault tests six at a time on two cores, with each process in a session of its own, as under systemd. Waits for progress are ten
times as long, and every promise is judged as usual. `STARVED_CPUS` chooses the cores.

The [seeded simulator](simulator-coverage.md) checks the same promises on the shipped logic, at every step that could break one.
