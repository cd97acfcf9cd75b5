# What is loaded into users' programs runs inside malloc, and on a thread without thread-locals. So it has no
# sanitizer, stack protector or lazy binding, and needs no library but libc.
function(farfence_loaded_code target)
  target_compile_options(${target} PRIVATE -fno-exceptions -fno-rtti -fno-stack-protector -fno-sanitize=all
                                           -fvisibility=hidden -fvisibility-inlines-hidden -ffunction-sections)
endfunction()

function(farfence_loaded_library target)
  add_library(${target} SHARED ${ARGN} $<TARGET_OBJECTS:farfence_client> $<TARGET_OBJECTS:farfence_door>)
  farfence_loaded_code(${target})
  target_link_options(${target} PRIVATE -fno-sanitize=all -static-libstdc++ -static-libgcc
    LINKER:-z,now,-z,nodelete,-z,defs,--gc-sections,--as-needed,--version-script=${CMAKE_CURRENT_FUNCTION_LIST_DIR}/exports.map)
endfunction()

# What all of the library, the preload and the launcher need.
add_library(farfence_door OBJECT evictor/daemon_socket.cpp traps/call_filter.cpp)
farfence_loaded_code(farfence_door)

add_library(farfence_client OBJECT
  attachment.cpp hints.cpp interface.cpp looked_at.cpp standalone.cpp
  evictor/page_marks.cpp evictor/last_thread.cpp evictor/evictor.cpp evictor/staying_pages.cpp
  evictor/assistants.cpp evictor/identity.cpp evictor/memory_tie.cpp evictor/page_remover.cpp evictor/userfaults.cpp
  evictor/kill_notice.cpp evictor/sigbus_guard.cpp
  evictor/confinement.cpp evictor/leaving_pages.cpp
  memory/arena.cpp memory/bands.cpp memory/commitment.cpp memory/region_map.cpp memory/shortcuts.cpp
  os/message.cpp os/mutex.cpp)
farfence_loaded_code(farfence_client)

farfence_loaded_library(farfence)
target_include_directories(farfence PUBLIC ${PROJECT_SOURCE_DIR}/include)

add_library(farfence_static STATIC $<TARGET_OBJECTS:farfence_client> $<TARGET_OBJECTS:farfence_door>)
set_target_properties(farfence_static PROPERTIES OUTPUT_NAME farfence ARCHIVE_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/lib)

# What the preload and the launcher share.
add_library(farfence_invitation OBJECT preload/environment.cpp preload/executable.cpp traps/rings.cpp)
farfence_loaded_code(farfence_invitation)

add_library(farfence_detours OBJECT os/instructions.cpp os/libc_detours.cpp os/libc_names.cpp os/libc_sites.cpp
  os/site_list.cpp traps/programs_filter.cpp)
farfence_loaded_code(farfence_detours)

add_library(farfence_preloaded OBJECT
  memory/memory_calls.cpp memory/mover.cpp memory/remap.cpp
  preload/code_layout.cpp preload/exec.cpp preload/fork.cpp preload/heaps.cpp preload/nudges.cpp preload/placement.cpp preload/preload.cpp
  preload/robust_mutexes.cpp preload/served_calls.cpp preload/zeroed_purges.cpp preload/thread_exit.cpp
  preload/early_memory.cpp preload/roll_calls.cpp preload/run_tie.cpp preload/sandbox.cpp preload/small_process.cpp
  preload/futex_words.cpp preload/splices.cpp
  preload/identity_calls.cpp preload/inheritance.cpp preload/cold_ranges.cpp preload/error_texts.cpp traps/discarded_signals.cpp
  traps/go_runtime.cpp traps/sigsys_mask.cpp traps/spare_stacks.cpp traps/trapped_calls.cpp)
farfence_loaded_code(farfence_preloaded)

function(farfence_preload_library target)
  farfence_loaded_library(${target} $<TARGET_OBJECTS:farfence_preloaded> $<TARGET_OBJECTS:farfence_invitation>
    $<TARGET_OBJECTS:farfence_detours> ${ARGN})
  target_link_options(${target} PRIVATE LINKER:-z,initfirst)
endfunction()

farfence_preload_library(farfence-preload)
add_subdirectory(look_ahead)

add_library(farfence_launch STATIC launcher/launch.cpp launcher/runtime_advice.cpp $<TARGET_OBJECTS:farfence_door>
  $<TARGET_OBJECTS:farfence_invitation> $<TARGET_OBJECTS:farfence_detours>)
target_link_libraries(farfence_launch PUBLIC farfence_base)
add_dependencies(farfence_launch farfence-preload farfence-look-ahead)

farfence_unit_test(client_test
  SOURCES evictor/block_tests_test.cpp evictor/core_offers_test.cpp
          evictor/memory_tie_test.cpp evictor/page_remover_test.cpp evictor/pause_judge_test.cpp
          memory/region_map_test.cpp
          memory/shortcuts_test.cpp os/move_pages_test.cpp
          os/libc_detours_test.cpp os/libc_sites_test.cpp preload/environment_test.cpp preload/executable_test.cpp
          traps/programs_filter_test.cpp
  LIBRARIES farfence_base farfence_client farfence_detours farfence_door farfence_invitation Zydis)
# Apart, since another test diverts libc.
farfence_unit_test(site_list_test SOURCES os/site_list_test.cpp LIBRARIES farfence_base farfence_detours)
