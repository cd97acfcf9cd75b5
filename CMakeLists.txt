cmake_minimum_required(VERSION 3.25)
project(farfence VERSION 0.1.0 LANGUAGES C CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bin)
set(CMAKE_LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/lib)
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE RelWithDebInfo)
endif()
add_compile_options(-Wall -Wextra -Wshadow -Werror -Wno-missing-field-initializers)
include_directories(src include)

find_package(Threads REQUIRED)
find_package(fmt REQUIRED)
find_package(spdlog REQUIRED)
find_package(absl REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(GTest REQUIRED)
enable_testing()
include(cmake/fuzz.cmake)

# One GoogleTest program for a component, registered with CTest under the label "unit".
function(farfence_unit_test name)
  cmake_parse_arguments(ARG "" "" "SOURCES;LIBRARIES" ${ARGN})
  add_executable(${name} ${ARG_SOURCES})
  target_link_libraries(${name} PRIVATE ${ARG_LIBRARIES} GTest::gtest_main)
  set_target_properties(${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests)
  add_test(NAME ${name} COMMAND ${name})
  set_tests_properties(${name} PROPERTIES LABELS unit)
endfunction()

add_subdirectory(src/base)

add_subdirectory(src/crypto)

add_subdirectory(src/wire)

add_subdirectory(src/net)

add_subdirectory(src/admin)

add_subdirectory(src/donor)

add_subdirectory(src/host)

add_subdirectory(src/client)

add_subdirectory(src/bench)

add_subdirectory(src/cli)

add_subdirectory(examples)

add_subdirectory(tests)

add_subdirectory(packaging)
