add_library(farfence_wire INTERFACE)
target_link_libraries(farfence_wire INTERFACE farfence_base)

farfence_unit_test(wire_test SOURCES codec_test.cpp LIBRARIES farfence_wire)
farfence_fuzz_test(codec_fuzz SOURCES codec_fuzz.cpp LIBRARIES farfence_wire)
