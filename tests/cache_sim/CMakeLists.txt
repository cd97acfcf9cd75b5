add_library(farfence_cache_sim STATIC sim_host.cpp sim_process.cpp)
target_link_libraries(farfence_cache_sim PUBLIC farfence_cache farfence_bench_quotas)

add_executable(cache-sim main.cpp)
target_link_libraries(cache-sim PRIVATE farfence_cache_sim)
set_target_properties(cache-sim PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests)

# Too long to repeat under the sanitizers.
farfence_unit_test(controller_test LABEL long SHARDS 7 SOURCES controller_test.cpp goals_test.cpp reversals_test.cpp turns_test.cpp LIBRARIES farfence_cache_sim)
farfence_unit_test(cache_sim_test SHARDS 7 SOURCES garbage_test.cpp ledger_test.cpp read_ahead_test.cpp runs_test.cpp warming_test.cpp LIBRARIES farfence_cache_sim)
farfence_unit_test(cgroup_sim_test SOURCES cgroup_test.cpp LIBRARIES farfence_host farfence_bench_quotas)
