// Stands in for a function of glibc 2.32, by way of the table that every release keeps for older programs.
#include <cerrno>
#include <cstring>

extern "C" const char* const libcs_error_texts[];
asm(".symver libcs_error_texts, _sys_errlist@GLIBC_2.12");

extern "C" const char* strerrordesc_np(int error) noexcept {
  return error >= 0 && error <= EHWPOISON ? libcs_error_texts[error] : nullptr;
}
