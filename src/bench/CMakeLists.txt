add_library(farfence_bench STATIC
  flags.cpp interrupt.cpp measure/meter.cpp measure/recording.cpp
  commands/costs.cpp commands/invocation.cpp commands/twins.cpp
  donor/borrower.cpp
  floors/crowd.cpp floors/nudge.cpp floors/parts.cpp floors/single.cpp
  habits/habits.cpp
  harness/busy_machine.cpp harness/dialogue.cpp
  harness/census.cpp harness/cluster.cpp harness/copies.cpp harness/cpus.cpp harness/cpu_use.cpp harness/cut.cpp
  harness/frames.cpp harness/job.cpp harness/languages.cpp harness/pace.cpp harness/process.cpp
  harness/results_json.cpp harness/results_table.cpp harness/trial.cpp
  scenarios/failure.cpp scenarios/full_host.cpp scenarios/full_host_verdict.cpp
  scenarios/misses.cpp scenarios/mix.cpp scenarios/one_donor.cpp scenarios/overheads.cpp scenarios/speed.cpp
  scenarios/allocators.cpp scenarios/graph_store.cpp scenarios/large.cpp scenarios/saving.cpp scenarios/together.cpp
  scenarios/twins.cpp
  services/graph_service.cpp services/walks.cpp
  stores/adjacency.cpp stores/clients.cpp stores/connection.cpp stores/memcached.cpp stores/redis.cpp stores/server.cpp
  stores/values.cpp
  workloads/calls.cpp workloads/checked_pages.cpp workloads/driver.cpp workloads/forker.cpp
  workloads/graph.cpp workloads/join.cpp workloads/leaving.cpp workloads/options.cpp
  workloads/random_reader.cpp workloads/scan.cpp workloads/stalls.cpp workloads/worker.cpp)
target_compile_options(farfence_bench PRIVATE -fopenmp-simd)
target_link_libraries(farfence_bench PUBLIC farfence farfence_base farfence_net absl::inlined_vector absl::strings
  nlohmann_json::nlohmann_json)

# A program of its own, which `farfence bench` becomes, so that the daemons do not link the client library.
add_executable(farfence-bench main.cpp)
target_link_libraries(farfence-bench PRIVATE farfence_bench farfence_bench_quotas)

# The programs in other languages, which harness/languages.cpp finds from its own place.
file(MAKE_DIRECTORY ${PROJECT_BINARY_DIR}/share/farfence/bench)
foreach(source habits/Habits.java habits/habits.go habits/habits.py
               services/GraphService.java services/graph_service.go services/graph_service.js services/graph_service.py)
  configure_file(${source} ${PROJECT_BINARY_DIR}/share/farfence/bench/ COPYONLY)
  install(FILES ${source} DESTINATION share/farfence/bench)
endforeach()

farfence_unit_test(bench_test SOURCES measure/recording_test.cpp workloads/workloads_test.cpp LIBRARIES farfence_bench)
add_subdirectory(quotas)
