# Gives the installed units the program's full path, since systemd looks only in the system's folders.
get_filename_component(prefix "${CMAKE_INSTALL_PREFIX}" ABSOLUTE)
foreach(role host donor metrics)
  set(unit "$ENV{DESTDIR}${prefix}/lib/systemd/system/farfence-${role}.service")
  file(READ "${unit}" text)
  string(REPLACE "ExecStart=farfence" "ExecStart=\"${prefix}/bin/farfence\"" text "${text}")
  file(WRITE "${unit}" "${text}")
endforeach()
