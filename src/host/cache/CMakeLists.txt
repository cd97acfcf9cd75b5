add_library(farfence_cache STATIC
  account.cpp
  cache.cpp
  control/controller.cpp
  control/goal.cpp
  control/outlook.cpp
  control/steering.cpp
  control/steering_explain.cpp
  control/steering_goals.cpp
  control/steering_warming.cpp
  control/turns.cpp
  curve/curve.cpp
  curve/gauge.cpp
  curve/miss_curve.cpp
  curve/return_times.cpp
  ledger/ledger.cpp
  ledger/ledger_members.cpp
  ledger/ledger_runs.cpp
  ledger/plan.cpp
  ledger/shared_queue.cpp
  policy/alignment.cpp
  policy/dense_blocks.cpp
  policy/first_touches.cpp
  policy/ghosts.cpp
  policy/page_queues.cpp
  policy/partition_policy.cpp
  policy/courses.cpp
  policy/regions.cpp
  policy/replacement.cpp
  policy/run_lengths.cpp
  policy/run_reader.cpp
  policy/runs.cpp
  policy/streams.cpp
  policy/trail.cpp
  policy/warming.cpp)
target_link_libraries(farfence_cache PUBLIC farfence_base nlohmann_json::nlohmann_json absl::btree absl::flat_hash_map absl::inlined_vector)

farfence_unit_test(cache_test SOURCES curve/curve_test.cpp policy/courses_test.cpp policy/page_queues_test.cpp policy/partition_policy_test.cpp
  LIBRARIES farfence_cache)
