add_library(farfence_net STATIC
  address.cpp caller.cpp delay_line.cpp envelope.cpp handshake.cpp inbox.cpp injected_link.cpp listener.cpp
  outbound.cpp peer.cpp reassembly.cpp session_table.cpp udp_socket.cpp waiter.cpp)
target_link_libraries(farfence_net PUBLIC farfence_crypto absl::flat_hash_map)

farfence_unit_test(net_test
  SOURCES transport_test.cpp
  LIBRARIES farfence_net)
