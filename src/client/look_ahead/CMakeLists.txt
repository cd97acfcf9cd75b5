set(interpreter assembler.cpp code.cpp integer_instructions.cpp libc_functions.cpp machine.cpp memory.cpp native.cpp
  strings.cpp translation.cpp vector_instructions.cpp writer.cpp)
add_library(farfence_interpreter OBJECT ${interpreter})
farfence_loaded_code(farfence_interpreter)
# A value's two words are stored one by one, and a load of both at once would wait for that.
target_compile_options(farfence_interpreter PRIVATE -fno-tree-slp-vectorize)

# The preload library again, for `farfence run --look-ahead`. So no other program loads any of this, or Zydis.
add_library(farfence_looks OBJECT local_copies.cpp looker.cpp programs_pages.cpp start.cpp)
farfence_loaded_code(farfence_looks)
farfence_preload_library(farfence-look-ahead $<TARGET_OBJECTS:farfence_interpreter> $<TARGET_OBJECTS:farfence_looks>)
target_link_libraries(farfence-look-ahead PRIVATE Zydis)
# A container is given Zydis beside it.
set_target_properties(farfence-look-ahead PROPERTIES OUTPUT_NAME farfence-preload BUILD_WITH_INSTALL_RPATH ON INSTALL_RPATH "$ORIGIN"
  LIBRARY_OUTPUT_DIRECTORY ${CMAKE_LIBRARY_OUTPUT_DIRECTORY}/look-ahead)

set(tests processor_test.cpp)
if(NOT FARFENCE_FUZZ)
  list(APPEND tests machine_test.cpp) # It interprets its own functions, which the sanitizers would fill with their code.
endif()
farfence_unit_test(look_ahead_test SOURCES ${tests} LIBRARIES farfence_interpreter Zydis)
# With the sanitizers, which the library's own objects lack.
farfence_fuzz_test(machine_fuzz SOURCES machine_fuzz.cpp ${interpreter} LIBRARIES Zydis)
