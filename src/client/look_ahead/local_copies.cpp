#include "client/look_ahead/local_copies.h"

#include <sys/uio.h>

namespace farfence::client::look {
namespace {

// With no node to move it to, this call says where the page is.
bool is_in_page_table(uintptr_t page) {
  int node = -1;
  return raw_system_call(SYS_move_pages, {0, 1, reinterpret_cast<uintptr_t>(&page), 0,
                                          reinterpret_cast<uintptr_t>(&node), 0}) == 0 &&
         node >= 0;
}

// Through this thread, since the process's first may have ended.
bool have_kernel_copy(uintptr_t page, std::span<std::byte, kPageBytes> room) {
  const iovec from{reinterpret_cast<void*>(page), kPageBytes};
  const iovec to{room.data(), kPageBytes};
  return raw_system_call(SYS_process_vm_readv,
                         {static_cast<uint64_t>(sys(SYS_gettid)), reinterpret_cast<uintptr_t>(&to), 1,
                          reinterpret_cast<uintptr_t>(&from), 1, 0}) == kPageBytes;
}

}  // namespace

const std::byte* LocalCopies::find(uintptr_t page, Age age) {
  const uint64_t number = page / kPageBytes;
  const auto ways =
      std::span(copies_).subspan((number ^ (number >> 6) ^ (number >> 12)) * kWays % kCopies, kWays);
  auto copy = std::ranges::find(ways, page, &Copy::page);
  if (copy == ways.end()) {
    copy = std::ranges::min_element(ways, {}, &Copy::read_in);
    if (copy->read_in == look_) return nullptr;
    *copy = {.page = page};
  }
  if (look_ - copy->made_in >= (age == Age::fresh ? 1 : copy->trust)) renew(*copy);
  copy->read_in = look_;
  return copy->is_readable ? contents_of(*copy).data() : nullptr;
}

void LocalCopies::renew(Copy& copy) {
  constexpr uint32_t kLeastTrust = 32;
  constexpr uint32_t kMostTrust = 4096;
  const bool is_readable = is_in_page_table(copy.page) && have_kernel_copy(copy.page, arrival_);
  const bool has_changed = is_readable != copy.is_readable || (is_readable && arrival_ != contents_of(copy));
  if (is_readable && has_changed) contents_of(copy) = arrival_;
  copy.is_readable = is_readable;
  copy.trust = std::clamp(has_changed ? 0 : 2 * copy.trust, kLeastTrust, kMostTrust);
  copy.made_in = look_;
}

}  // namespace farfence::client::look
