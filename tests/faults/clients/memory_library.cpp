#include <string>

#include "base/result.h"
#include "memory.h"

namespace farfence::faults {

void attach(std::span<char*> words) {
  FARFENCE_CHECK(words.size() == 7);
  const farfence_options options{.socket_path = words[0],
                                 .name = words[1],
                                 .reserve_bytes = std::stoull(words[2]),
                                 .limit_bytes = std::stoull(words[3]),
                                 .commit_limit_bytes = std::stoull(words[4]),
                                 .run_class = static_cast<farfence_class>(std::stoi(words[5])),
                                 .copies = std::stoull(words[6])};
  if (farfence_attach(&options) == FARFENCE_OK) return;
  fmt::print(stderr, "recorder: {}\n", farfence_attach_failure());
  std::exit(1);
}

farfence_error allocate(size_t bytes, void** address) { return farfence_allocate(bytes, address); }
void discard(void* address, size_t bytes) { FARFENCE_CHECK(farfence_discard(address, bytes) == FARFENCE_OK); }
void release(void* address, size_t bytes) { FARFENCE_CHECK(farfence_free(address, bytes) == FARFENCE_OK); }

void hint(const void* address, bool for_write) {
  (for_write ? farfence_fetch_for_write : farfence_fetch)(&address, 1);
}

void prefetch(std::span<const void*> addresses, bool for_write) {
  farfence_prefetch(addresses.data(), addresses.size(), for_write);
}

void copy_out(void* to, const void* from, size_t bytes) { farfence_read(to, from, bytes); }

}  // namespace farfence::faults
