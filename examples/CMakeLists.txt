set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})

add_executable(squares squares.c)
target_link_libraries(squares PRIVATE farfence)

add_executable(word_count word_count.cpp)
target_link_libraries(word_count PRIVATE farfence)
set_target_properties(word_count PROPERTIES CXX_STANDARD 17)
