add_library(farfence_net STATIC
  address.cpp caller.cpp cluster_keys.cpp delay_line.cpp envelope.cpp flows.cpp handshake.cpp inbox.cpp injected_link.cpp link_gauge.cpp listener.cpp
  loss_limit.cpp mark_finder.cpp outbound.cpp peer.cpp rate_finder.cpp reassembly.cpp resolver.cpp session_table.cpp steering.cpp udp_socket.cpp waiter.cpp)
target_link_libraries(farfence_net PUBLIC farfence_crypto absl::flat_hash_map)

farfence_unit_test(net_test
  SOURCES address_test.cpp admission_test.cpp cluster_keys_test.cpp injected_link_test.cpp path_mtu_test.cpp rate_finder_test.cpp
          mark_finder_test.cpp security_test.cpp session_table_test.cpp steering_test.cpp
          flows_test.cpp history_test.cpp reassembly_test.cpp transport_test.cpp waiter_test.cpp
  LIBRARIES farfence_net)

add_executable(transport_bench transport_bench.cpp)
target_link_libraries(transport_bench PRIVATE farfence_net)
set_target_properties(transport_bench PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests)

option(FARFENCE_FUZZ "Build the libFuzzer targets; needs clang" OFF)
if(FARFENCE_FUZZ)
  target_compile_options(farfence_net PUBLIC -fsanitize=fuzzer-no-link,address,undefined -fno-sanitize-recover=all)
  target_link_options(farfence_net PUBLIC -fsanitize=address,undefined)
  add_executable(datagram_fuzz datagram_fuzz.cpp)
  target_link_libraries(datagram_fuzz PRIVATE farfence_net -fsanitize=fuzzer)
endif()
