add_library(farfence_net STATIC address.cpp waiter.cpp)
target_link_libraries(farfence_net PUBLIC farfence_crypto PRIVATE absl::flat_hash_map)
