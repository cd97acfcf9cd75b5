# Most of a source's compile time goes to the headers that its neighbours include too. So a target's sources of one
# folder are compiled as one unit, and the names in their unnamed namespaces must differ. scripts/lint reads each source
# by itself, which shows a missing include.
option(CMAKE_UNITY_BUILD "Compile each folder of a target as one unit" ON)

function(farfence_unite_folders directory)
  get_property(targets DIRECTORY ${directory} PROPERTY BUILDSYSTEM_TARGETS)
  foreach(target ${targets})
    set_target_properties(${target} PROPERTIES UNITY_BUILD_MODE GROUP)
    get_target_property(sources ${target} SOURCES)
    list(FILTER sources INCLUDE REGEX "\\.cpp$")
    foreach(source ${sources})
      cmake_path(ABSOLUTE_PATH source BASE_DIRECTORY ${directory})
      cmake_path(GET source PARENT_PATH folder)
      cmake_path(GET folder FILENAME folder)
      set_source_files_properties(${source} DIRECTORY ${directory} PROPERTIES UNITY_GROUP ${folder})
    endforeach()
  endforeach()
  get_property(children DIRECTORY ${directory} PROPERTY SUBDIRECTORIES)
  foreach(child ${children})
    farfence_unite_folders(${child})
  endforeach()
endfunction()
cmake_language(DEFER CALL farfence_unite_folders ${PROJECT_SOURCE_DIR})

# All of a user's checkouts share one cache, wherever they lie.
set(CMAKE_CXX_COMPILER_LAUNCHER env CCACHE_BASEDIR=${PROJECT_SOURCE_DIR} ccache)
add_compile_options(-ffile-prefix-map=${PROJECT_SOURCE_DIR}=.)
