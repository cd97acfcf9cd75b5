# Needs a cluster, so test_library.py runs it, not CTest.
add_executable(library_cases library_cases.cpp)
target_link_libraries(library_cases PRIVATE farfence GTest::gtest_main)
set_target_properties(library_cases PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests)
