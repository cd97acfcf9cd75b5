#include "client/look_ahead/local_copies.h"

#include <sys/uio.h>

#include <utility>

#include "client/evictor/held_pages.h"

namespace farfence::client::look {
namespace {

// With no nodes to move them to, this call says where pages are.
bool is_in_page_table(uintptr_t page) {
  int node = -1;
  return raw_system_call(SYS_move_pages, {0, 1, reinterpret_cast<uintptr_t>(&page), 0,
                                          reinterpret_cast<uintptr_t>(&node), 0}) == 0 &&
         node >= 0;
}

// It names this thread, since the process's first may have ended.
bool have_kernel_copy(uintptr_t page, std::span<std::byte, kPageBytes> room) {
  const iovec from{reinterpret_cast<void*>(page), room.size()};
  const iovec to{room.data(), room.size()};
  return raw_system_call(SYS_process_vm_readv,
                         {static_cast<uint64_t>(sys(SYS_gettid)), reinterpret_cast<uintptr_t>(&to), 1,
                          reinterpret_cast<uintptr_t>(&from), 1, 0}) > 0;
}

}  // namespace

void LocalCopies::begin_look(uintptr_t stack) {
  ++look_;
  stack_ = stack;
  // The thread has nothing else to do yet. A far stack needs no copy.
  if (page_of_callers() - kWindowAddress >= kWindowBytes) find(page_of_callers());
}

const std::byte* LocalCopies::find(uintptr_t page) {
  const std::span ways = ways_for(page);
  auto copy = std::ranges::find(ways, page, &Copy::page);
  if (copy == ways.end()) {
    copy = std::ranges::min_element(ways, {}, &Copy::read_in);
    if (copy->read_in == look_) return nullptr;
    *copy = {.page = page};
  }
  const bool is_first_read = std::exchange(copy->read_in, look_) != look_;
  const bool is_due = look_ - copy->made_in >= copy->trust;
  const bool is_renewed = is_first_read && (is_due || page == page_of_callers()) && renew(*copy);
  if (is_first_read && !is_renewed && is_at_stack_pointer(page)) read_directly(*copy);
  return copy->is_readable ? contents_of(*copy).data() : nullptr;
}

void LocalCopies::renew_if_kept(uintptr_t page) {
  for (Copy& copy : ways_for(page)) {
    if (copy.page == page && copy.made_in != look_) renew(copy);
  }
}

std::span<LocalCopies::Copy> LocalCopies::ways_for(uintptr_t page) {
  const uint64_t number = page / kPageBytes;
  return std::span(copies_).subspan((number ^ (number >> 6) ^ (number >> 12)) * kWays % kCopies, kWays);
}

bool LocalCopies::is_at_stack_pointer(uintptr_t page) const {
  constexpr size_t kRedZoneBytes = 128;
  return page == page_start(stack_ - 1) || page == page_start(stack_ - kRedZoneBytes);
}

bool LocalCopies::renew(Copy& copy) {
  constexpr uint32_t kLeastTrust = 32;
  constexpr uint32_t kMostTrust = 4096;
  if (migrations != 0) return false;  // The calls would wait for a millisecond.
  const bool is_readable = is_in_page_table(copy.page) && have_kernel_copy(copy.page, arrival_);
  const bool has_changed = is_readable != copy.is_readable || (is_readable && arrival_ != contents_of(copy));
  if (is_readable && has_changed) contents_of(copy) = arrival_;
  copy.is_readable = is_readable;
  copy.trust = std::clamp(has_changed ? 0 : 2 * copy.trust, kLeastTrust, kMostTrust);
  copy.made_in = look_;
  return true;
}

void LocalCopies::read_directly(Copy& copy) {
  const auto* const page = reinterpret_cast<const Contents*>(copy.page);
  copy.is_readable = copy.is_readable && is_readable(page);
  if (copy.is_readable) contents_of(copy) = *page;
}

}  // namespace farfence::client::look
