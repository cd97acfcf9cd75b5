find_package(PkgConfig REQUIRED)
pkg_check_modules(systemd REQUIRED IMPORTED_TARGET libsystemd)

add_library(farfence_donor STATIC
  commands.cpp copier.cpp credit.cpp directory.cpp donor.cpp donor_daemon.cpp joining.cpp rescuer.cpp server.cpp
  store_watch.cpp syncer.cpp taker.cpp auditor.cpp store/audits.cpp
  backlog.cpp demand.cpp readers.cpp stand_in.cpp keeper.cpp streams.cpp trustee.cpp
  store/body.cpp store/catalog.cpp store/file_names.cpp store/free_memory.cpp store/layout.cpp store/loss_log.cpp
  store/migration.cpp store/rescues.cpp store/sizing.cpp store/store.cpp store/store_choice.cpp store/store_file.cpp
  store/tables.cpp
  store/steps.cpp store/tmpfs_medium.cpp)
target_link_libraries(farfence_donor
  PUBLIC farfence_members absl::btree
  PRIVATE absl::inlined_vector PkgConfig::systemd ${XXHASH_LIBRARY})

farfence_unit_test(donor_test
  SOURCES copier_test.cpp credit_test.cpp donor_test.cpp directory_test.cpp rescue_test.cpp
    demand_test.cpp partners_test.cpp read_load_test.cpp sync_source_test.cpp in_place_test.cpp readers_test.cpp streams_test.cpp
    store/migration_test.cpp store/loss_log_test.cpp store/store_test.cpp store/tmpfs_medium_test.cpp
  LIBRARIES farfence_donor)
farfence_fuzz_test(donor_fuzz SOURCES donor_fuzz.cpp LIBRARIES farfence_donor)
