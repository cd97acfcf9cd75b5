add_executable(stuck stuck.cpp)
target_link_libraries(stuck PRIVATE Threads::Threads)
set_target_properties(stuck PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests/faults)

add_executable(letters letters.cpp)
set_target_properties(letters PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests/faults)
