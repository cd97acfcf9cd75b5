# The donor's logic is compiled a second time, against the store in model/hollow.
set(donor ${PROJECT_SOURCE_DIR}/src/donor)
add_executable(fleet_model
  model/donor_node.cpp model/host_node.cpp model/layout.cpp model/main.cpp model/network.cpp model/paging.cpp
  model/upsets.cpp model/world.cpp
  ${donor}/credit.cpp ${donor}/demand.cpp ${donor}/directory.cpp ${donor}/donor.cpp ${donor}/rescuer.cpp ${donor}/syncer.cpp
  ${donor}/auditor.cpp ${donor}/joining.cpp ${donor}/streams.cpp ${donor}/taker.cpp)
target_include_directories(fleet_model BEFORE PRIVATE model/hollow .)
target_link_libraries(fleet_model PRIVATE farfence_pager farfence_members ${XXHASH_LIBRARY})

add_executable(many_statuses many_statuses.cpp)
target_link_libraries(many_statuses PRIVATE farfence_admin)
add_executable(spread spread.cpp)
target_link_libraries(spread PRIVATE farfence_base)
add_executable(snapshotter snapshotter.cpp)
target_link_libraries(snapshotter PRIVATE farfence_base)
add_executable(bed_program bed/program.cpp)
set_target_properties(bed_program fleet_model many_statuses snapshotter spread
                      PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests)
