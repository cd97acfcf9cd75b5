add_library(farfence_base STATIC mapping.cpp)
target_link_libraries(farfence_base PUBLIC fmt::fmt spdlog::spdlog Threads::Threads)
