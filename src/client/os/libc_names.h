// A program may use any name that C does not reserve, such as `clone` or `brk`, and the dynamic linker would
// give this library the program's function. So the rest of libc is reached by reserved names, or through its
// own table of symbols.
#pragma once

#include <cstdint>
#include <string_view>

struct dl_phdr_info;

namespace farfence::client {

int libcs_clone(int (*work)(void*), void* stack, int flags, void* argument, ...) asm("__clone");
uintptr_t auxiliary_value(uintptr_t type) asm("__getauxval");
extern const char* libcs_program_name asm("__progname");

// Programs from BSD define that variable all the same, and it is then null until libc has started.
inline std::string_view program_name() { return libcs_program_name != nullptr ? libcs_program_name : ""; }

// ---- These are not in libfarfence, which may be linked without a loader.

// Before glibc 2.34, threads and mutexes are in a library of their own. It then counts as part of libc here.
inline constexpr std::string_view kLibpthread = "libpthread.so.0";
bool is_libpthread_apart();
// Each of the two libraries asks to start before all others, and the one that was loaded last does. So this
// starts libpthread, as its constructor will again. Returns false unless LD_PRELOAD has named it earlier.
bool start_libpthread(int argc, char** arguments, char** environment);

// Null if libc has no such function. It must not be one that libc chooses by processor.
void* find_in_libc(std::string_view name);

template <typename Function>
Function* libcs_own(std::string_view name) {
  return reinterpret_cast<Function*>(find_in_libc(name));
}

// As dl_iterate_phdr.
int for_each_object(int (*visit)(dl_phdr_info*, size_t, void*), void* state);
// Of the loaded object that has this code.
const char* own_path();

}  // namespace farfence::client
