// Finds the places in the C library's code that libc_detours.h diverts.
//
// Functions that have a `syscall` are decoded. A call is wanted if its number may be one of those asked
// for, however the compiler brought that number to %eax. If a function cannot be decoded, or a wanted call
// leaves no room for a jump, the search fails: libc is never diverted in part.
//
// Some calls take their number from outside their function: that of `syscall`, those that can be cancelled,
// and those that change every thread's identity. The functions that make them are diverted at their entry
// instead.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <string_view>

struct dl_phdr_info;

namespace farfence::client {

using Code = std::span<uint8_t>;

// From the thread pointer: where libc names the robust mutex that it is locking or unlocking.
inline constexpr uint32_t kPendingMutexOffset = 0x2f0;

// Whole instructions that can run elsewhere. They have room for a jump, and only the first is ever jumped to.
struct Site {
  static constexpr size_t kLeastBytes = 5;
  static constexpr size_t kMostBytes = 19;

  Code displaced;
  int number = -1;  // Of the call that follows, where that is known. The handler sees the real one.
};

class Sites {
 public:
  static constexpr size_t kMost = 128;

  // Returns false if there is no room.
  bool add(Site site);
  [[nodiscard]] std::span<const Site> all() const { return std::span(sites_).first(count_); }

 private:
  std::array<Site, kMost> sites_{};
  size_t count_ = 0;
};

// One segment of a loaded object, which need not be readable. Nor need its tables be whole: they may have
// been stripped, or the program may have protected them.
struct LoadedCode {
  // It has no functions if it has no table for unwinding, which tells where they start.
  static LoadedCode holding(uintptr_t address);
  static LoadedCode in_object(const dl_phdr_info& object, uintptr_t address);
  static LoadedCode of_libc();
  static LoadedCode of_loader();
  // It has no code unless it is apart from libc.
  static LoadedCode of_libpthread();

  // Its object's segment of notes that has these bytes, if there is one.
  [[nodiscard]] std::string_view notes_with(std::string_view bytes) const;
  // The function that holds this address, with any padding after it.
  [[nodiscard]] Code function_at(const uint8_t* address) const;
  // Whether this byte is known to be part of some other instruction than a `syscall`.
  [[nodiscard]] bool is_in_other_instruction(const uint8_t* address) const;

  struct Function {
    int32_t start;  // From `origin`.
    int32_t unwinding;
  };

  Code code;
  Code tables;  // The segment that has `origin`.
  uint8_t* origin = nullptr;
  std::span<const Function> functions;
};

// Each site ends at a `syscall`. Futex calls for priority inheritance are always wanted. These return false
// on failure, and add their sites in order.
bool find_calls(const LoadedCode& libc, std::span<const int> numbers, Sites& sites);

// A debugger will put its byte back, over any jump.
bool has_breakpoint(const Site& site);

// The first instructions of a function. They are empty if they cannot run elsewhere.
Site entry_of(void* function);

// Each site is one store to the pending robust mutex.
bool find_pending_stores(const LoadedCode& libc, Sites& sites);

}  // namespace farfence::client
