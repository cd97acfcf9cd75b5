#include "client/look_ahead/local_copies.h"

#include <sys/uio.h>

#include <utility>

namespace farfence::client::look {
namespace {

// Up to the first that is not. With no nodes to move them to, this call says where each page is.
template <size_t kCount>
size_t count_in_page_table(uintptr_t first) {
  std::array<uintptr_t, kCount> pages;
  std::array<int, kCount> nodes;
  for (size_t i = 0; i < kCount; ++i) pages[i] = first + bytes_of(i);
  if (raw_system_call(SYS_move_pages, {0, kCount, reinterpret_cast<uintptr_t>(pages.data()), 0,
                                       reinterpret_cast<uintptr_t>(nodes.data()), 0}) != 0)
    return 0;
  return std::ranges::find_if(nodes, [](int node) { return node < 0; }) - nodes.begin();
}

// Returns how many bytes it has copied. It names this thread, since the process's first may have ended.
long have_kernel_copy(uintptr_t address, std::span<std::byte> room) {
  const iovec from{reinterpret_cast<void*>(address), room.size()};
  const iovec to{room.data(), room.size()};
  return std::max(0L, raw_system_call(SYS_process_vm_readv, {static_cast<uint64_t>(sys(SYS_gettid)),
                                                             reinterpret_cast<uintptr_t>(&to), 1,
                                                             reinterpret_cast<uintptr_t>(&from), 1, 0}));
}

}  // namespace

void LocalCopies::begin_look(uintptr_t stack) {
  constexpr size_t kRedZoneBytes = 128;
  ++look_;
  // A far stack is read directly, and no copy may reach its neighbours, which the look has not listed.
  stack_ = stack - kWindowAddress < kWindowBytes ? 0 : page_start(stack - kRedZoneBytes);
  stack_bytes_ = -1;
}

const std::byte* LocalCopies::find(uintptr_t page) {
  const size_t offset = page - stack_;
  if (offset >= top_of_stack_.size()) return find_recent(page);
  if (stack_bytes_ < 0) {
    const size_t bytes = bytes_of(count_in_page_table<2>(stack_));
    stack_bytes_ = have_kernel_copy(stack_, std::span(top_of_stack_).first(bytes));
  }
  return std::cmp_less(offset, stack_bytes_) ? &top_of_stack_[offset] : find_recent(page);
}

const std::byte* LocalCopies::find_recent(uintptr_t page) {
  const uint64_t number = page / kPageBytes;
  const auto ways =
      std::span(copies_).subspan((number ^ (number >> 6) ^ (number >> 12)) * kWays % kCopies, kWays);
  auto copy = std::ranges::find(ways, page, &Copy::page);
  if (copy == ways.end()) {
    copy = std::ranges::min_element(ways, {}, &Copy::read_in);
    if (copy->read_in == look_) return nullptr;
    *copy = {.page = page};
  }
  if (look_ - copy->made_in >= copy->trust) renew(*copy);
  copy->read_in = look_;
  return copy->is_readable ? contents_of(*copy).data() : nullptr;
}

void LocalCopies::renew(Copy& copy) {
  constexpr uint32_t kLeastTrust = 32;
  constexpr uint32_t kMostTrust = 4096;
  const bool is_readable =
      count_in_page_table<1>(copy.page) != 0 && have_kernel_copy(copy.page, arrival_) != 0;
  const bool has_changed = is_readable != copy.is_readable || (is_readable && arrival_ != contents_of(copy));
  if (is_readable && has_changed) contents_of(copy) = arrival_;
  copy.is_readable = is_readable;
  copy.trust = std::clamp(has_changed ? 0 : 2 * copy.trust, kLeastTrust, kMostTrust);
  copy.made_in = look_;
}

}  // namespace farfence::client::look
