add_library(farfence_sim STATIC
  engine/network.cpp engine/schedule.cpp
  model/evictor.cpp model/memory.cpp model/process.cpp model/program.cpp model/program_calls.cpp
  nodes/daemon.cpp nodes/donor_node.cpp nodes/host_node.cpp nodes/service.cpp nodes/workers.cpp
  double_deaths.cpp families.cpp forgery.cpp mischief.cpp promises.cpp reserved_room.cpp scenario.cpp siege.cpp
  full_racks.cpp wellbeing.cpp world.cpp)
target_include_directories(farfence_sim PUBLIC ..)
target_link_libraries(farfence_sim PUBLIC farfence_donor farfence_pager)

add_executable(simulator main.cpp)
target_link_libraries(simulator PRIVATE farfence_sim absl::strings)
set_target_properties(simulator PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests)
add_test(NAME simulator COMMAND simulator 1 $<IF:$<BOOL:${FARFENCE_FUZZ}>,100,500>)  # Sanitized, a seed takes 7 times as long.
add_test(NAME simulator.echoes COMMAND simulator 400000001 $<IF:$<BOOL:${FARFENCE_FUZZ}>,10,60>)
add_test(NAME simulator.sieges COMMAND simulator 1000000001 $<IF:$<BOOL:${FARFENCE_FUZZ}>,5,40>)
add_test(NAME simulator.forgers COMMAND simulator 2000000001 $<IF:$<BOOL:${FARFENCE_FUZZ}>,10,80>)
add_test(NAME simulator.three COMMAND simulator 3000000001 $<IF:$<BOOL:${FARFENCE_FUZZ}>,30,200>)
add_test(NAME simulator.three.sieges COMMAND simulator 4000000001 $<IF:$<BOOL:${FARFENCE_FUZZ}>,3,20>)
add_test(NAME simulator.three.forgers COMMAND simulator 5000000001 $<IF:$<BOOL:${FARFENCE_FUZZ}>,4,30>)
add_test(NAME simulator.touch COMMAND simulator 500000001 $<IF:$<BOOL:${FARFENCE_FUZZ}>,50,300>)
add_test(NAME simulator.reserved COMMAND simulator 6000000001 $<IF:$<BOOL:${FARFENCE_FUZZ}>,10,80>)
add_test(NAME simulator.reserved.touch COMMAND simulator 6500000001 $<IF:$<BOOL:${FARFENCE_FUZZ}>,10,80>)
add_test(NAME simulator.forks COMMAND simulator 9000000001 $<IF:$<BOOL:${FARFENCE_FUZZ}>,3,20>)
add_test(NAME simulator.forks.touch COMMAND simulator 9500000001 $<IF:$<BOOL:${FARFENCE_FUZZ}>,3,20>)
add_test(NAME simulator.brim COMMAND simulator 12500000001 $<IF:$<BOOL:${FARFENCE_FUZZ}>,10,200>)
add_test(NAME simulator.racks COMMAND simulator 15000000001 $<IF:$<BOOL:${FARFENCE_FUZZ}>,4,40>)
add_test(NAME simulator.racks.touch COMMAND simulator 15500000001 $<IF:$<BOOL:${FARFENCE_FUZZ}>,2,20>)
# Rare situations: a pause before two deaths on full donors; a death that fills one of three domains; and a refused
# fork that takes a waiting write's room back.
add_test(NAME simulator.three.full COMMAND simulator 3000031315 1)
add_test(NAME simulator.reserved.three COMMAND simulator 6000000540 1)
add_test(NAME simulator.forks.refused COMMAND simulator 6500000105 1)
# Third copies that must give way, and a write to lost memory that gets no place.
add_test(NAME simulator.racks.thirds COMMAND simulator 15000000082 4)
add_test(NAME simulator.racks.lost COMMAND simulator 15000000052 1)
set_tests_properties(simulator simulator.echoes simulator.sieges simulator.forgers simulator.touch
  simulator.reserved simulator.reserved.touch simulator.forks simulator.forks.touch simulator.brim
  simulator.three simulator.three.sieges simulator.three.forgers simulator.three.full
  simulator.reserved.three simulator.forks.refused
  simulator.racks simulator.racks.touch simulator.racks.thirds simulator.racks.lost PROPERTIES LABELS unit)

farfence_fuzz_test(host_fuzz SOURCES host_fuzz.cpp LIBRARIES farfence_sim)
