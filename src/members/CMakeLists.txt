add_library(farfence_members STATIC members.cpp members_file.cpp)
target_link_libraries(farfence_members PUBLIC farfence_admin)

farfence_unit_test(members_test SOURCES members_test.cpp LIBRARIES farfence_members)
