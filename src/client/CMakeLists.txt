# What is loaded into users' programs runs inside malloc, and on a thread without thread-locals. So it has no
# sanitizer, stack protector or lazy binding, and needs no library but libc.
function(farfence_loaded_code target)
  target_compile_options(${target} PRIVATE -fno-exceptions -fno-rtti -fno-stack-protector -fno-sanitize=all
                                           -fvisibility=hidden -fvisibility-inlines-hidden -ffunction-sections)
endfunction()

function(farfence_loaded_library target)
  add_library(${target} SHARED ${ARGN} $<TARGET_OBJECTS:farfence_client> $<TARGET_OBJECTS:farfence_invitation>)
  farfence_loaded_code(${target})
  target_link_options(${target} PRIVATE -fno-sanitize=all -static-libstdc++ -static-libgcc
    LINKER:-z,now,-z,nodelete,-z,defs,--gc-sections,--as-needed,--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
endfunction()

# Shared with the launcher.
add_library(farfence_invitation OBJECT
  evictor/daemon_socket.cpp preload/environment.cpp preload/executable.cpp traps/call_filter.cpp
  traps/go_runtime.cpp traps/other_programs.cpp traps/rings.cpp)
farfence_loaded_code(farfence_invitation)

add_library(farfence_client OBJECT
  attachment.cpp fork.cpp hints.cpp interface.cpp robust_mutexes.cpp thread_exit.cpp
  evictor/blank_pages.cpp evictor/desertion.cpp evictor/evictor.cpp evictor/keepers.cpp evictor/kept_pages.cpp
  evictor/memory_tie.cpp evictor/page_remover.cpp
  evictor/held/fuse_servers.cpp evictor/held/held_pages.cpp evictor/held/holders.cpp
  memory/arena.cpp memory/commitment.cpp memory/memory_calls.cpp memory/region_map.cpp memory/remap.cpp
  memory/shortcuts.cpp os/libc_detours.cpp os/mutex.cpp
  traps/fork_gate.cpp traps/futexes.cpp traps/trapped_calls.cpp)
farfence_loaded_code(farfence_client)

farfence_loaded_library(farfence)
target_include_directories(farfence PUBLIC ${PROJECT_SOURCE_DIR}/include)

farfence_loaded_library(farfence-preload preload/exec.cpp preload/heaps.cpp preload/placement.cpp preload/preload.cpp
  preload/spared_pages.cpp)
target_link_options(farfence-preload PRIVATE LINKER:-z,initfirst)

add_library(farfence_launch STATIC launcher/launch.cpp $<TARGET_OBJECTS:farfence_invitation>)
target_link_libraries(farfence_launch PUBLIC farfence_base)
add_dependencies(farfence_launch farfence-preload)

farfence_unit_test(client_test
  SOURCES evictor/held/held_pages_test.cpp evictor/page_remover_test.cpp memory/region_map_test.cpp
          os/libc_detours_test.cpp preload/environment_test.cpp preload/executable_test.cpp
  LIBRARIES farfence_base farfence_client farfence_invitation)
