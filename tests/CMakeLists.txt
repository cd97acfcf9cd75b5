add_subdirectory(programs)
add_subdirectory(system/library)
add_subdirectory(sim)
add_subdirectory(cache_sim)
