# The recording client, built twice: as a program that knows nothing of farfence, and on libfarfence.
add_library(recorder OBJECT recorder.cpp worker.cpp worker_calls.cpp worker_habits.cpp worker_heap.cpp
  worker_holds.cpp worker_programs.cpp)
target_include_directories(recorder PRIVATE ${PROJECT_SOURCE_DIR}/tests/programs/behaviour)
target_link_libraries(recorder PUBLIC fmt::fmt Threads::Threads jemalloc_stand_in -l:liburing.a)
add_executable(recorder_plain memory_plain.cpp)
target_link_libraries(recorder_plain PRIVATE recorder)
add_executable(recorder_library memory_library.cpp)
target_link_libraries(recorder_library PRIVATE recorder farfence)

add_executable(actor actor.cpp)
target_link_libraries(actor PRIVATE Threads::Threads)

add_executable(habits habits.cpp)
target_link_libraries(habits PRIVATE Threads::Threads)
# Lazy binding would touch more of its coroutine's stack.
target_link_options(habits PRIVATE LINKER:-z,now)

add_executable(neighbour neighbour.cpp)
target_link_libraries(neighbour PRIVATE fmt::fmt Threads::Threads uring)

add_executable(stopwatch stopwatch.cpp)
target_link_libraries(stopwatch PRIVATE fmt::fmt Threads::Threads uring)

add_executable(tenant tenant.cpp)
target_link_libraries(tenant PRIVATE Threads::Threads)

add_executable(tunnel tunnel.cpp census.cpp)
target_link_libraries(tunnel PRIVATE farfence_base nlohmann_json::nlohmann_json absl::flat_hash_map absl::flat_hash_set)

add_library(unsegmented MODULE unsegmented.cpp)
add_library(spoiled_mapping MODULE spoiled_mapping.cpp)
add_library(guarded_heap MODULE guarded_heap.cpp)
set_target_properties(unsegmented spoiled_mapping guarded_heap
                      PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests/faults)

set_target_properties(recorder_plain recorder_library actor habits neighbour stopwatch tenant tunnel
                      PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests/faults)
