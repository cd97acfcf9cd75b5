add_subdirectory(programs)
add_subdirectory(system/library)
add_subdirectory(sim)
