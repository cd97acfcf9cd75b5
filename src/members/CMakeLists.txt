add_library(farfence_members STATIC members.cpp members_file.cpp)
target_link_libraries(farfence_members PUBLIC farfence_admin)

add_library(farfence_room STATIC room.cpp)
target_link_libraries(farfence_room PUBLIC farfence_wire)

farfence_unit_test(members_test SOURCES members_test.cpp room_test.cpp LIBRARIES farfence_members farfence_room)
