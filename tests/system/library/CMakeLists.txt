# These need a cluster, so test_library.py runs them, not CTest. No sanitizer can be linked statically.
add_compile_options(-fno-sanitize=all)
add_link_options(-fno-sanitize=all)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests)

add_library(library_case_objects OBJECT library_cases.cpp contract_cases.cpp)
target_link_libraries(library_case_objects PUBLIC behaviour_support GTest::gtest_main uring)

add_executable(library_cases)
target_link_libraries(library_cases PRIVATE library_case_objects farfence)

add_executable(static_library_cases)
target_link_libraries(static_library_cases PRIVATE library_case_objects farfence_static -static)
# GoogleTest names this function, of which the linker would warn.
target_link_options(static_library_cases PRIVATE LINKER:--wrap=getaddrinfo,--defsym=__wrap_getaddrinfo=abort)

# It has its own copy of the library, but not of libc.
add_executable(archived_squares ${PROJECT_SOURCE_DIR}/examples/squares.c)
target_link_libraries(archived_squares PRIVATE farfence_static stdc++)
