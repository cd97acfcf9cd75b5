add_library(farfence_sim STATIC
  engine/network.cpp engine/schedule.cpp
  model/evictor.cpp model/memory.cpp model/process.cpp model/program.cpp model/program_calls.cpp
  nodes/daemon.cpp nodes/donor_node.cpp nodes/host_node.cpp nodes/service.cpp nodes/workers.cpp
  double_deaths.cpp families.cpp forgery.cpp mischief.cpp promises.cpp reserved_room.cpp scenario.cpp siege.cpp
  full_racks.cpp returns.cpp wellbeing.cpp world.cpp)
target_include_directories(farfence_sim PUBLIC ..)
target_link_libraries(farfence_sim PUBLIC farfence_donor farfence_pager)

add_executable(simulator main.cpp)
target_link_libraries(simulator PRIVATE farfence_sim absl::strings)
set_target_properties(simulator PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests)

# Runs COUNT seeds from FIRST on, in up to five parts side by side. Sanitized, a seed takes 7 times as long.
function(simulate name first count sanitized_count)
  if(FARFENCE_FUZZ)
    set(count ${sanitized_count})
  endif()
  foreach(part RANGE 4)
    math(EXPR from "${first} + ${count} * ${part} / 5")
    math(EXPR seeds "${first} + ${count} * (${part} + 1) / 5 - ${from}")
    if(seeds GREATER 0)
      add_test(NAME ${name}.${from} COMMAND simulator ${from} ${seeds})
      set_tests_properties(${name}.${from} PROPERTIES LABELS unit)
    endif()
  endforeach()
endfunction()

simulate(simulator 1 500 100)
simulate(simulator.echoes 400000001 60 10)
simulate(simulator.sieges 1000000001 40 5)
simulate(simulator.forgers 2000000001 80 10)
simulate(simulator.three 3000000001 200 30)
simulate(simulator.three.sieges 4000000001 20 3)
simulate(simulator.three.forgers 5000000001 30 4)
simulate(simulator.touch 500000001 300 50)
simulate(simulator.reserved 6000000001 80 10)
simulate(simulator.reserved.touch 6500000001 80 10)
simulate(simulator.forks 9000000001 20 3)
simulate(simulator.forks.touch 9500000001 20 3)
simulate(simulator.brim 12500000001 200 10)
simulate(simulator.racks 15000000001 40 4)
simulate(simulator.racks.touch 15500000001 20 2)
simulate(simulator.returns 18000000001 80 10)
# Rare situations: a pause before two deaths on full donors; a death that fills one of three domains; and a refused
# fork that takes a waiting write's room back.
simulate(simulator.three.full 3000031315 1 1)
simulate(simulator.reserved.three 6000000540 1 1)
simulate(simulator.forks.refused 6500000105 1 1)
# Third copies that must give way, and a write to lost memory that gets no place.
simulate(simulator.racks.thirds 15000000082 4 4)
simulate(simulator.racks.lost 15000000052 1 1)

farfence_fuzz_test(host_fuzz SOURCES host_fuzz.cpp LIBRARIES farfence_sim)
