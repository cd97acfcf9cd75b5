add_library(farfence_bench_quotas STATIC
  cluster_testbed.cpp command.cpp crowd.cpp experiment.cpp goals.cpp neighbours.cpp partition.cpp player.cpp program.cpp
  settling.cpp shapes.cpp trace.cpp turns.cpp)
target_link_libraries(farfence_bench_quotas PUBLIC farfence_bench)
