# For find_package(farfence). Link to farfence::farfence, or farfence::static.
if(NOT TARGET farfence::farfence)
  get_filename_component(_farfence_prefix "${CMAKE_CURRENT_LIST_DIR}" REALPATH)  # /lib may link to /usr/lib.
  get_filename_component(_farfence_prefix "${_farfence_prefix}/../../.." ABSOLUTE)
  add_library(farfence::farfence SHARED IMPORTED)
  set_target_properties(farfence::farfence PROPERTIES
    IMPORTED_LOCATION "${_farfence_prefix}/lib/libfarfence.so"
    INTERFACE_INCLUDE_DIRECTORIES "${_farfence_prefix}/include")
  add_library(farfence::static STATIC IMPORTED)
  set_target_properties(farfence::static PROPERTIES
    IMPORTED_LOCATION "${_farfence_prefix}/lib/libfarfence.a"
    INTERFACE_INCLUDE_DIRECTORIES "${_farfence_prefix}/include"
    INTERFACE_LINK_LIBRARIES stdc++
    INTERFACE_LINK_OPTIONS LINKER:-z,nodelete)
endif()
