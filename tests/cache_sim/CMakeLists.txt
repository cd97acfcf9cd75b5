add_library(farfence_cache_sim STATIC sim_host.cpp sim_process.cpp)
target_link_libraries(farfence_cache_sim PUBLIC farfence_cache farfence_bench_quotas)

add_executable(cache-sim main.cpp)
target_link_libraries(cache-sim PRIVATE farfence_cache_sim)
set_target_properties(cache-sim PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests)

farfence_unit_test(controller_test SOURCES controller_test.cpp LIBRARIES farfence_cache_sim)
set_tests_properties(controller_test PROPERTIES LABELS long)  # Too long to repeat under the sanitizers.
farfence_unit_test(cache_sim_test SOURCES ledger_test.cpp read_ahead_test.cpp runs_test.cpp LIBRARIES farfence_cache_sim)
