add_library(farfence_cache STATIC
  cache.cpp
  ledger/ledger.cpp
  ledger/plan.cpp
  ledger/shared_queue.cpp
  policy/page_queues.cpp
  policy/partition_policy.cpp
  policy/replacement.cpp
  policy/streams.cpp)
target_link_libraries(farfence_cache PUBLIC farfence_base nlohmann_json::nlohmann_json)
