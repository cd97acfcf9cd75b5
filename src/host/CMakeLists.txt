add_subdirectory(cache)

# The logic: no clocks, threads or sockets. The simulator links it too.
add_library(farfence_pager STATIC
  fleet/balance.cpp
  fleet/balancer.cpp
  fleet/copy_register.cpp
  fleet/discovery.cpp
  fleet/donor_watch.cpp
  fleet/fleet.cpp
  fleet/fleet_state.cpp
  fleet/group_moves.cpp
  fleet/host_copies.cpp
  fleet/host_room.cpp
  fleet/placement.cpp
  fleet/placer.cpp
  fleet/process_groups.cpp
  fleet/reservations.cpp
  fleet/room_claim.cpp
  fleet/trials.cpp
  fleet/wants.cpp
  link/link_scheduler.cpp
  link/reply_joiner.cpp
  link/weighted_queue.cpp
  paging/calls/calls.cpp
  paging/calls/calls_refusals.cpp
  paging/calls/drops.cpp
  paging/calls/repair_wait.cpp
  paging/calls/snapshot.cpp
  paging/evicting/eviction.cpp
  paging/evicting/examiner.cpp
  paging/evicting/outbox.cpp
  paging/evicting/outbox_packing.cpp
  paging/evicting/shipment.cpp
  paging/fetching/delivery.cpp
  paging/fetching/faults.cpp
  paging/fetching/first_writes.cpp
  paging/fetching/frame_finder.cpp
  paging/fetching/frame_queue.cpp
  paging/fetching/loader.cpp
  paging/fetching/plain_faults.cpp
  paging/fetching/plain_loader.cpp
  paging/fetching/read_ahead_queue.cpp
  paging/fetching/prefetch.cpp
  paging/fetching/read_back.cpp
  paging/fetching/reads.cpp
  paging/fetching/zero_pages.cpp
  paging/inherited_pages.cpp
  paging/page_table.cpp
  paging/parents_copies.cpp
  paging/partition.cpp
  paging/partition/core.cpp
  paging/partition/fork_watch.cpp
  paging/partition/leftovers.cpp
  paging/partition/lost_pages.cpp
  paging/partition/rebuild.cpp
  paging/partition/report.cpp
  paging/partition/serving.cpp
  paging/partition/start.cpp
  paging/partition/upkeep.cpp
  paging/room/charge.cpp
  paging/room/write_room.cpp
  pools/pool.cpp
  pools/pooled_partition.cpp
  pools/pools.cpp
  pools/roster.cpp
  pools/turn_queue.cpp
  replicas/agenda.cpp
  replicas/audits.cpp
  replicas/clearing.cpp
  replicas/clone_room.cpp
  replicas/commitment.cpp
  replicas/extent_map.cpp
  replicas/extent_tally.cpp
  replicas/grants.cpp
  replicas/inquest.cpp
  replicas/known_donors.cpp
  replicas/repair.cpp
  replicas/routes.cpp
  replicas/surplus.cpp
  state/records.cpp
  state/table_room.cpp)
target_link_libraries(farfence_pager PUBLIC
  farfence_cache farfence_crypto farfence_room farfence_wire absl::btree absl::flat_hash_map absl::inlined_vector
  absl::node_hash_map)
farfence_unit_test(fleet_test SOURCES fleet/fleet_test.cpp fleet/groups_test.cpp fleet/pulse_test.cpp
  fleet/watch_test.cpp state/recorded_address_test.cpp
  LIBRARIES farfence_pager)
farfence_unit_test(extent_map_test SOURCES replicas/extent_map_test.cpp LIBRARIES farfence_pager)
farfence_unit_test(pool_test SOURCES pools/pool_test.cpp LIBRARIES farfence_pager)
farfence_unit_test(link_test SOURCES link/donor_window_test.cpp link/link_scheduler_test.cpp link/reply_joiner_test.cpp
  LIBRARIES farfence_pager)
farfence_unit_test(page_table_test SOURCES paging/page_table_test.cpp LIBRARIES farfence_pager)
farfence_unit_test(partition_test SOURCES paging/evicting/eviction_test.cpp paging/partition_test.cpp
  LIBRARIES farfence_pager)
farfence_unit_test(rebuild_test SOURCES paging/partition/rebuild_test.cpp LIBRARIES farfence_pager)
farfence_unit_test(threads_test SOURCES paging/threads_test.cpp LIBRARIES farfence_pager)
farfence_unit_test(fetching_test SOURCES paging/evicting/originals_test.cpp paging/evicting/slot_index_test.cpp
  paging/evicting/write_habits_test.cpp paging/fetching/faults_test.cpp paging/fetching/early_reads_test.cpp paging/fetching/read_back_test.cpp paging/fetching/reads_test.cpp
  LIBRARIES farfence_pager)

add_library(farfence_host STATIC
  daemon/arena/core_watch.cpp
  daemon/arena/kernel_trial.cpp
  daemon/arena/nudges.cpp
  daemon/arena/sharers.cpp
  daemon/arena/thread_mover.cpp
  daemon/arena/userfault.cpp
  daemon/commands/commands.cpp
  daemon/commands/local_memory.cpp
  daemon/commands/reports.cpp
  daemon/commands/risks.cpp
  daemon/commands/run_commands.cpp
  daemon/commands/status.cpp
  daemon/door/attach_waits.cpp
  daemon/door/connection.cpp
  daemon/door/door.cpp
  daemon/door/handshake.cpp
  daemon/door/room_line.cpp
  daemon/host_daemon.cpp
  daemon/operators_port.cpp
  daemon/pool_threads.cpp
  daemon/processes/admission.cpp
  daemon/processes/cgroup_plan.cpp
  daemon/processes/client.cpp
  daemon/processes/ended_counts.cpp
  daemon/processes/other_releases.cpp
  daemon/processes/memory_cgroups.cpp
  daemon/processes/namesakes.cpp
  daemon/processes/without_evictor.cpp
  daemon/processes/process_table.cpp
  daemon/processes/process_table_children.cpp
  daemon/processes/process_table_restore.cpp
  daemon/processes/recorded_runs.cpp
  daemon/processes/run_members.cpp
  daemon/processes/run_rooms.cpp
  daemon/processes/runs.cpp
  daemon/processes/served_process.cpp
  daemon/processes/unpaged_watch.cpp
  daemon/processes/unserved_arenas.cpp
  daemon/processes/tender.cpp
  daemon/refusal_log.cpp
  daemon/sampler/core_waits.cpp
  daemon/sampler/owners.cpp
  daemon/sampler/process_waits.cpp
  daemon/sampler/readings.cpp
  daemon/sampler/sampler.cpp
  daemon/stalls/lock_holders.cpp
  daemon/stalls/stall_watch.cpp
  state/daemon_lock.cpp
  state/holes.cpp
  state/living_programs.cpp
  state/remains.cpp
  state/run_file.cpp
  state/run_ties.cpp
  state/second_names.cpp
  state/spare_record.cpp
  state/state_dir.cpp
  state/state_place.cpp
  state/succession.cpp)
target_link_libraries(farfence_host PUBLIC farfence_pager farfence_members farfence_net absl::strings)
farfence_unit_test(refusal_log_test SOURCES daemon/refusal_log_test.cpp LIBRARIES farfence_host)
farfence_unit_test(admission_test SOURCES daemon/processes/admission_test.cpp daemon/processes/namesakes_test.cpp
  LIBRARIES farfence_host)
farfence_unit_test(room_line_test SOURCES daemon/door/room_line_test.cpp LIBRARIES farfence_host)
farfence_unit_test(ended_counts_test SOURCES daemon/processes/ended_counts_test.cpp LIBRARIES farfence_host)
farfence_unit_test(memory_cgroups_test SOURCES daemon/processes/memory_cgroups_test.cpp daemon/sampler/readings_test.cpp LIBRARIES farfence_host)
farfence_unit_test(spin_allowance_test SOURCES daemon/arena/crowding_test.cpp daemon/arena/spin_allowance_test.cpp LIBRARIES farfence_host)
farfence_unit_test(paused_threads_test SOURCES daemon/arena/paused_threads_test.cpp daemon/arena/thread_mover_test.cpp LIBRARIES farfence_host)
farfence_unit_test(waits_test SOURCES daemon/arena/report_delay_test.cpp daemon/stalls/trip_estimate_test.cpp
  paging/run_waits_test.cpp LIBRARIES farfence_pager)
farfence_unit_test(tender_test SOURCES daemon/processes/tender_test.cpp LIBRARIES farfence_host)
