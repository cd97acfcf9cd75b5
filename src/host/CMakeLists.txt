add_subdirectory(cache)

# The logic: no clocks, threads or sockets. The simulator links it too.
add_library(farfence_pager STATIC
  link/link_scheduler.cpp
  paging/calls.cpp
  paging/drops.cpp
  paging/eviction.cpp
  paging/faults.cpp
  paging/loader.cpp
  paging/loader_ahead.cpp
  paging/loader_delivery.cpp
  paging/outbox.cpp
  paging/page_table.cpp
  paging/partition.cpp
  paging/prefetch.cpp
  paging/snapshot.cpp
  replicas/balance.cpp
  replicas/clone_room.cpp
  replicas/commitment.cpp
  replicas/copy_register.cpp
  replicas/extent_map.cpp
  replicas/fleet.cpp
  replicas/fleet_watch.cpp
  replicas/grants.cpp
  replicas/placement.cpp
  replicas/repair.cpp)
target_link_libraries(farfence_pager PUBLIC
  farfence_cache farfence_crypto farfence_wire absl::btree absl::flat_hash_map absl::inlined_vector)
farfence_unit_test(replicas_test SOURCES replicas/pulse_test.cpp LIBRARIES farfence_pager)

add_library(farfence_host STATIC
  daemon/assistant.cpp
  daemon/bulk_lanes.cpp
  daemon/client.cpp
  daemon/commands.cpp
  daemon/demand_lanes.cpp
  daemon/door.cpp
  daemon/host_daemon.cpp
  daemon/kernel_trial.cpp
  daemon/keepers.cpp
  daemon/lane_thread.cpp
  daemon/processes.cpp
  daemon/processes_children.cpp
  daemon/runs.cpp
  daemon/served_process.cpp
  daemon/userfault.cpp
  state/state_dir.cpp)
target_link_libraries(farfence_host PUBLIC farfence_pager farfence_admin farfence_net)
