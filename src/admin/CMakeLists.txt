add_library(farfence_admin STATIC client.cpp server.cpp)
target_link_libraries(farfence_admin PUBLIC farfence_net nlohmann_json::nlohmann_json)
