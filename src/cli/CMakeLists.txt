find_package(CLI11 REQUIRED)
find_package(tomlplusplus REQUIRED)
find_package(PkgConfig REQUIRED)
pkg_check_modules(prometheus REQUIRED IMPORTED_TARGET prometheus-cpp-core)
pkg_check_modules(microhttpd REQUIRED IMPORTED_TARGET libmicrohttpd)
pkg_check_modules(systemd REQUIRED IMPORTED_TARGET libsystemd)

add_library(farfence_operator STATIC
  fleet/canvass.cpp
  fleet/fleet.cpp
  fleet/health.cpp
  fleet/metrics.cpp
  fleet/objections.cpp
  fleet/past_counts.cpp
  fleet/survey.cpp
  fleet/unknowns.cpp
  local/cluster.cpp
  local/layout.cpp
  local/process.cpp
  local/startup.cpp
  machine.cpp
  settings/config_file.cpp
  settings/daemon_settings.cpp
  settings/live_changes.cpp
  settings/run_options.cpp
  settings/settings.cpp
  supervisor/hang_watch.cpp
  supervisor/supervision.cpp
  terminal.cpp)
target_link_libraries(farfence_operator
  PUBLIC farfence_admin farfence_room absl::strings PkgConfig::prometheus
  PRIVATE farfence_donor farfence_host tomlplusplus::tomlplusplus)

farfence_unit_test(cli_test
  SOURCES commands/explain_sizes.cpp commands/explain_sizes_test.cpp
          commands/explain_waits.cpp commands/explain_waits_test.cpp
          fleet/canvass_test.cpp fleet/health_test.cpp fleet/named_runs_test.cpp fleet/unknowns_test.cpp
          supervisor/hang_watch_test.cpp supervisor/supervision_test.cpp terminal_test.cpp
  LIBRARIES farfence_operator)

add_executable(farfence_cli
  commands/at_risk.cpp
  commands/daemons.cpp
  commands/doctor.cpp
  commands/explain_looks.cpp commands/explain_set.cpp
  commands/explain_sizes.cpp
  commands/explain_waits.cpp
  commands/forget.cpp
  commands/key.cpp
  commands/maintenance.cpp
  commands/metrics.cpp
  commands/resize.cpp
  commands/set_host.cpp
  commands/run.cpp
  commands/start_checks.cpp
  commands/status.cpp
  commands/top.cpp
  commands/trust.cpp
  commands/up_down.cpp
  main.cpp
  supervisor/legacy.cpp
  supervisor/plan.cpp
  supervisor/post.cpp
  supervisor/supervisor.cpp
  web_page.cpp)
set_target_properties(farfence_cli PROPERTIES OUTPUT_NAME farfence)
target_link_libraries(farfence_cli PRIVATE
  farfence farfence_donor farfence_host farfence_launch farfence_operator
  CLI11::CLI11 PkgConfig::microhttpd PkgConfig::systemd)
