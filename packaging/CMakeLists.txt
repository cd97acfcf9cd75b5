# The programs find the libraries in ../lib, so an installed tree works under any prefix.
set_target_properties(farfence_cli farfence-bench farfence-runc PROPERTIES INSTALL_RPATH "$ORIGIN/../lib")
set(product farfence_cli farfence-bench farfence-runc farfence farfence_static farfence-preload)
add_custom_target(product DEPENDS ${product})
install(TARGETS ${product} RUNTIME DESTINATION bin LIBRARY DESTINATION lib ARCHIVE DESTINATION lib)
install(TARGETS farfence-look-ahead DESTINATION lib/look-ahead)
install(TARGETS farfence-launcher DESTINATION lib)
install(DIRECTORY ../include/ DESTINATION include)
install(DIRECTORY ../python/farfence DESTINATION lib/python3/dist-packages PATTERN __pycache__ EXCLUDE)

include(CMakePackageConfigHelpers)
write_basic_package_version_file(farfence-config-version.cmake COMPATIBILITY SameMajorVersion)
configure_file(farfence.pc.in farfence.pc @ONLY)
install(FILES farfence-config.cmake ${CMAKE_CURRENT_BINARY_DIR}/farfence-config-version.cmake
        DESTINATION lib/cmake/farfence)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/farfence.pc DESTINATION lib/pkgconfig)

install(DIRECTORY systemd/ DESTINATION lib/systemd/system)
install(SCRIPT locate-program.cmake)
install(FILES farfence.toml prometheus/alerts.yml prometheus/grafana-dashboard.json DESTINATION share/farfence)
install(DIRECTORY kubernetes DESTINATION share/farfence)
install(FILES farfence.1 DESTINATION share/man/man1)
# Laid out as in the source tree, so that the links between pages work.
install(DIRECTORY ../docs ../examples ../journal DESTINATION share/doc/farfence PATTERN CMakeLists.txt EXCLUDE)
install(FILES ../README.md ../CHANGELOG.md DESTINATION share/doc/farfence)

set(CPACK_GENERATOR DEB)
set(CPACK_SET_DESTDIR ON)
set(CPACK_INSTALL_PREFIX /usr)
set(CPACK_PACKAGE_CONTACT "The farfence project")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Far-memory pager with per-process cache partitions")
set(CPACK_DEBIAN_PACKAGE_DESCRIPTION "Programs borrow memory from donor machines, through a local cache
in which no process can push out its neighbours' pages.")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION admin)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_SUGGESTS "python3-numpy, runc")
configure_file(debian/reload-units postinst COPYONLY)
configure_file(debian/reload-units postrm COPYONLY)
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA
    ${CMAKE_CURRENT_SOURCE_DIR}/debian/prerm ${CMAKE_CURRENT_BINARY_DIR}/postinst ${CMAKE_CURRENT_BINARY_DIR}/postrm)
set(CPACK_DEBIAN_DEBUGINFO_PACKAGE ON)  # The symbols move to farfence-dbgsym.
include(CPack)
