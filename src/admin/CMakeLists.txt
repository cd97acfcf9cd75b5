add_library(farfence_admin STATIC brief.cpp client.cpp operators.cpp run_choice.cpp server.cpp)
target_link_libraries(farfence_admin PUBLIC farfence_net nlohmann_json::nlohmann_json PRIVATE absl::strings)

farfence_unit_test(admin_test SOURCES admin_test.cpp LIBRARIES farfence_admin)
