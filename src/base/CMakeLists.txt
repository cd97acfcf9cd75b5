add_library(farfence_base STATIC mapping.cpp units.cpp)
target_link_libraries(farfence_base PUBLIC fmt::fmt spdlog::spdlog Threads::Threads PRIVATE absl::strings)
farfence_unit_test(units_test SOURCES units_test.cpp LIBRARIES farfence_base)
farfence_unit_test(histogram_test SOURCES histogram_test.cpp LIBRARIES farfence_base)
