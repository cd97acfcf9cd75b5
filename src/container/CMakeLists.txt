add_library(farfence_container STATIC edits.cpp runc_call.cpp)
target_link_libraries(farfence_container PUBLIC farfence_launch farfence_operator)
farfence_unit_test(container_test SOURCES edits_test.cpp runc_call_test.cpp LIBRARIES farfence_container)

add_executable(farfence-runc main.cpp)
target_link_libraries(farfence-runc PRIVATE farfence_container Zydis)
add_dependencies(farfence-runc farfence-launcher)

# It runs in any image, so it is static. Debian has no static fmt, so what uses that is compiled again.
add_executable(farfence-launcher launcher.cpp ../client/launcher/launch.cpp ../client/launcher/runtime_advice.cpp ../base/cgroups.cpp ../base/memory_limit.cpp)
target_link_libraries(farfence-launcher PRIVATE farfence_door farfence_invitation farfence_detours fmt::fmt-header-only)
target_compile_options(farfence-launcher PRIVATE -fno-sanitize=all -ffunction-sections)
target_link_options(farfence-launcher PRIVATE -fno-sanitize=all -static-pie LINKER:--gc-sections)
set_target_properties(farfence-launcher PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/lib)
