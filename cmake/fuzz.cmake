option(FARFENCE_FUZZ "Build the libFuzzer targets, and sanitize everything; needs clang" OFF)
if(FARFENCE_FUZZ)
  add_compile_options(-fsanitize=fuzzer-no-link,address,undefined -fno-sanitize-recover=all)
  add_link_options(-fsanitize=address,undefined)
endif()

# One libFuzzer program. scripts/test finds it by its name, which ends in _fuzz.
function(farfence_fuzz_test name)
  cmake_parse_arguments(ARG "" "" "SOURCES;LIBRARIES" ${ARGN})
  if(FARFENCE_FUZZ)
    add_executable(${name} ${ARG_SOURCES})
    target_link_libraries(${name} PRIVATE ${ARG_LIBRARIES} -fsanitize=fuzzer)
  else()
    add_library(${name} OBJECT ${ARG_SOURCES})  # So that it is still compiled and linted.
    target_link_libraries(${name} PRIVATE ${ARG_LIBRARIES})
  endif()
endfunction()
