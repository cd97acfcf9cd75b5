# These programs stand for users' own. A sanitizer would bring its own malloc and hide the preloaded one.
add_compile_options(-fno-sanitize=all)
add_link_options(-fno-sanitize=all)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests/programs)

add_library(behaviour_support STATIC behaviour/support/memory.cpp behaviour/support/pattern.cpp)
target_include_directories(behaviour_support PUBLIC behaviour PRIVATE ${PROJECT_SOURCE_DIR}/src)

# The preload knows an allocator by the name of its library.
add_library(jemalloc_stand_in SHARED behaviour/support/allocator.cpp)

add_executable(behaviour
  behaviour/support/paged.cpp
  behaviour/abandoned_call_test.cpp
  behaviour/break_test.cpp
  behaviour/ending_test.cpp
  behaviour/fork_test.cpp
  behaviour/futex_test.cpp
  behaviour/habit_test.cpp
  behaviour/holder_test.cpp
  behaviour/kernel_access_test.cpp
  behaviour/madvise_test.cpp
  behaviour/malloc_test.cpp
  behaviour/mmap_test.cpp
  behaviour/model_test.cpp
  behaviour/mremap_test.cpp
  behaviour/never_wider_test.cpp
  behaviour/nudge_test.cpp
  behaviour/one_step_test.cpp
  behaviour/placement_test.cpp
  behaviour/process_test.cpp
  behaviour/protection_test.cpp
  behaviour/purge_test.cpp
  behaviour/raw_call_test.cpp
  behaviour/ring_test.cpp
  behaviour/robust_test.cpp
  behaviour/sandbox_test.cpp
  behaviour/discarded_signal_test.cpp
  behaviour/signal_test.cpp
  behaviour/thread_test.cpp)
target_link_libraries(behaviour PRIVATE behaviour_support jemalloc_stand_in GTest::gtest_main uring)
# The compiler may otherwise drop a malloc and free, or a store before free.
target_compile_options(behaviour PRIVATE -fno-builtin)

# The preload library knows a JVM by this file's name.
add_library(jvm MODULE behaviour/support/pattern.cpp)
target_include_directories(jvm PRIVATE behaviour)
set_target_properties(jvm PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
target_compile_definitions(behaviour PRIVATE STAND_IN_JVM="$<TARGET_FILE:jvm>")
add_dependencies(behaviour jvm)

# The same cases on older releases of glibc, which scripts/test installs. Each program names its own loader.
foreach(release 2.28 2.34)
  set(prefix ${CMAKE_BINARY_DIR}/glibc-${release})
  set(sysroot ${prefix}/x86_64-conda-linux-gnu/sysroot)
  add_executable(behaviour-${release} EXCLUDE_FROM_ALL $<TARGET_OBJECTS:behaviour>
    $<$<VERSION_LESS:${release},2.34>:behaviour/support/later_functions.c>)
  target_link_libraries(behaviour-${release} PRIVATE behaviour_support jemalloc_stand_in GTest::gtest_main
    -l:liburing.a -lpthread -ldl -lrt)
  target_link_options(behaviour-${release} PRIVATE --sysroot=${sysroot} -B${sysroot}/usr/lib64 -L${sysroot}/usr/lib64
    -L${prefix}/lib LINKER:--dynamic-linker=${sysroot}/lib64/ld-linux-x86-64.so.2,--disable-new-dtags
    LINKER:-rpath=${sysroot}/lib64:${prefix}/lib)
endforeach()

# Inline calls from below 4 GiB, where the filter knows only listed call sites.
add_executable(low_behaviour behaviour/support/paged.cpp behaviour/raw_call_test.cpp behaviour/ring_test.cpp)
target_link_libraries(low_behaviour PRIVATE behaviour_support GTest::gtest_main uring -no-pie)

# The cases of calls that go round libc, in a program whose far memory comes from the library.
add_executable(linked_behaviour
  behaviour/support/linked.cpp
  behaviour/support/paged.cpp
  behaviour/futex_test.cpp
  behaviour/raw_call_test.cpp
  behaviour/ring_test.cpp
  behaviour/robust_test.cpp)
target_link_libraries(linked_behaviour PRIVATE behaviour_support farfence GTest::gtest_main uring)
target_link_options(linked_behaviour PRIVATE LINKER:--wrap=mmap)

# And in one that loads it with dlopen.
add_executable(loaded_behaviour behaviour/support/loaded.cpp behaviour/support/paged.cpp behaviour/robust_test.cpp)
target_include_directories(loaded_behaviour PRIVATE ${PROJECT_SOURCE_DIR}/include)
target_compile_definitions(loaded_behaviour PRIVATE FARFENCE_LIBRARY="$<TARGET_FILE:farfence>")
target_link_libraries(loaded_behaviour PRIVATE behaviour_support GTest::gtest_main)
target_link_options(loaded_behaviour PRIVATE LINKER:--wrap=mmap)
add_dependencies(loaded_behaviour farfence)

add_executable(staged_behaviour behaviour/staged_test.cpp behaviour/support/paged.cpp)
target_link_libraries(staged_behaviour PRIVATE behaviour_support farfence GTest::gtest_main)

add_executable(early_behaviour behaviour/early_test.cpp)
target_link_libraries(early_behaviour PRIVATE behaviour_support GTest::gtest_main)

add_executable(late_exec behaviour/late_exec.cpp behaviour/support/paged.cpp)
target_link_libraries(late_exec PRIVATE behaviour_support GTest::gtest)

add_executable(clean_pages behaviour/clean_pages.cpp behaviour/support/paged.cpp)
target_link_libraries(clean_pages PRIVATE behaviour_support GTest::gtest)

add_executable(inline_exec behaviour/inline_exec.cpp)
target_link_libraries(inline_exec PRIVATE behaviour_support)

add_executable(awkward_trap behaviour/awkward_trap.cpp)
target_link_libraries(awkward_trap PRIVATE behaviour_support)

add_executable(self_filtering behaviour/self_filtering.cpp)
target_link_libraries(self_filtering PRIVATE behaviour_support)

add_executable(ending behaviour/ending.cpp)
target_link_libraries(ending PRIVATE behaviour_support)

add_executable(demanding behaviour/demanding.cpp)
target_link_libraries(demanding PRIVATE behaviour_support)

add_executable(foreign_ring behaviour/foreign_ring.cpp)
target_link_libraries(foreign_ring PRIVATE behaviour_support farfence uring)

add_executable(unserved behaviour/unserved.cpp)
target_link_libraries(unserved PRIVATE behaviour_support)

add_executable(fuse_server behaviour/fuse_server.cpp)
target_link_libraries(fuse_server PRIVATE behaviour_support)

add_executable(linked_fuse_server behaviour/fuse_server.cpp behaviour/support/linked.cpp)
target_link_libraries(linked_fuse_server PRIVATE behaviour_support farfence)
target_link_options(linked_fuse_server PRIVATE LINKER:--wrap=mmap)

add_executable(misleading behaviour/misleading.cpp)
target_link_libraries(misleading PRIVATE behaviour_support)

add_executable(faking behaviour/faking.cpp)

add_executable(without_libc behaviour/without_libc.cpp)
target_link_options(without_libc PRIVATE -nostdlib -pie)

add_executable(sweeper behaviour/sweeper.cpp)
target_link_libraries(sweeper PRIVATE behaviour_support)

add_executable(static_sweeper behaviour/sweeper.cpp)
target_link_libraries(static_sweeper PRIVATE behaviour_support -static)

add_executable(migrated_writer behaviour/migrated_writer.cpp)

add_executable(sigbus_handler behaviour/sigbus_handler.cpp)

add_executable(linked_sigbus_handler behaviour/sigbus_handler.cpp behaviour/support/linked.cpp)
target_link_libraries(linked_sigbus_handler PRIVATE behaviour_support farfence)
target_link_options(linked_sigbus_handler PRIVATE LINKER:--wrap=mmap)

add_executable(least_filter behaviour/least_filter.cpp)
target_link_libraries(least_filter PRIVATE behaviour_support)
