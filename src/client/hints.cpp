// The hints of farfence.h. They take no lock, and change nothing that the program can read.
#include <cstring>

#include "client/attachment.h"
#include "farfence.h"

namespace farfence::client {
namespace {

using Addresses = std::span<const void* const>;

// Several misses long. Past it something is slow, and sleeping in a fault is the better way to wait.
constexpr uint64_t kSpinMicroseconds = 200;
// Leaves most of the ring to the other threads.
constexpr size_t kBatchAddresses = 64;

class Fetcher {
 public:
  Fetcher(const Attachment& attachment, bool for_write)
      : arena_(attachment.arena), channel_(attachment.host.evictor.channel()), for_write_(for_write) {}

  [[nodiscard]] bool is_absent(const void* address) const {
    const uint64_t page = page_of(address);
    return page < kArenaPages && !channel_.resident.test(page) && !channel_.foreign.test(page);
  }

  [[nodiscard]] bool would_fault(const void* address) const {
    const uint64_t page = page_of(address);
    return is_absent(address) || (for_write_ && page < kArenaPages && !channel_.unprotected.test(page) &&
                                  channel_.writable.test(page));
  }

  void prefetch(Addresses addresses) const {
    for (size_t first = 0; first < addresses.size(); first += kBatchAddresses)
      std::ignore = ask_for(addresses.subspan(first, std::min(addresses.size() - first, kBatchAddresses)));
    if (channel_.hints.polling.load(std::memory_order_relaxed) != 0) return;
    // Only a fault wakes the daemon.
    const auto absent =
        std::ranges::find_if(addresses, [&](const void* address) { return is_absent(address); });
    if (absent != addresses.end()) std::ignore = await({absent, 1});
  }

  // Returns how many were absent.
  [[gnu::noinline]] size_t fetch(Addresses addresses) const {
    size_t absent = 0;
    for (bool is_prompt = true; !addresses.empty();) {
      const Addresses batch = addresses.first(std::min(addresses.size(), kBatchAddresses));
      addresses = addresses.subspan(batch.size());
      absent += ask_for(batch);
      is_prompt = is_prompt && await(batch);
    }
    return absent;
  }

  // For bytes within one absent page. False if they must be read from the page after all.
  [[gnu::noinline]] bool preview(void* to, const void* from, size_t bytes) const {
    using Slot = channel::Previews::Slot;
    const Slot request{static_cast<uint32_t>(page_of(from) + 1),
                       static_cast<uint16_t>(reinterpret_cast<uintptr_t>(from) % kPageBytes),
                       static_cast<uint16_t>(bytes)};
    auto& slots = channel_.previews.slots;
    auto* const shared = std::ranges::find_if(slots, [&](std::atomic<Slot>& one) {
      Slot free;
      return one.compare_exchange_strong(free, request);
    });
    if (shared == slots.end()) return fetch({&from, 1}), false;
    std::ignore = ask_for({&from, 1});
    const SpinBudget spin(kSpinMicroseconds);
    Slot slot;
    while ((slot = *shared).state != Slot::kCopied && is_absent(from) && channel_.hints.polling != 0 &&
           spin.pause())
      continue;
    if (slot.state == Slot::kCopied)
      std::memcpy(to, channel_.previews.bytes[shared - slots.begin()].data(), bytes);
    const bool copied = slot.state == Slot::kCopied;
    while (!shared->compare_exchange_weak(slot, {slot.state == Slot::kCopying ? Slot::kAbandoned : 0}))
      continue;
    return copied;
  }

 private:
  [[nodiscard]] uint64_t page_of(const void* address) const {
    return arena_.page_of(reinterpret_cast<uintptr_t>(address));
  }

  [[nodiscard]] size_t ask_for(Addresses batch) const {
    std::array<uint32_t, kBatchAddresses> hints;
    uint32_t count = 0;
    size_t absent = 0;
    for (const void* address : batch) {
      if (!would_fault(address)) continue;
      if (is_absent(address)) ++absent;
      const uint32_t hint = (page_of(address) + 1) | (for_write_ ? channel::kHintForWrite : 0);
      if (count == 0 || hints[count - 1] != hint) hints[count++] = hint;
    }
    uint32_t slot = channel_.hints.claimed.fetch_add(count);
    for (const uint32_t hint : std::span(hints).first(count)) {
      channel_.hints.slots[slot++ % channel::kHintSlots].store(hint, std::memory_order_release);
    }
    return absent;
  }

  // Returns false if the pages are slow to come.
  [[nodiscard]] bool await(Addresses batch) const {
    const SpinBudget spin(kSpinMicroseconds);
    for (const void* address : batch) {
      while (would_fault(address)) {
        if (channel_.hints.polling.load(std::memory_order_relaxed) == 0) {
          // The fault wakes the daemon, and unlike a touch it cannot raise a signal.
          sys(SYS_madvise, arena_.address_of(page_of(address)), kPageBytes,
              for_write_ ? MADV_POPULATE_WRITE : MADV_POPULATE_READ);
          break;
        }
        if (!spin.pause()) return false;
      }
    }
    return true;
  }

  const Arena& arena_;
  channel::Channel& channel_;
  bool for_write_;
};

[[gnu::always_inline]] inline size_t fetch(Addresses addresses, bool for_write) {
  const Attachment* attachment = current_attachment();
  if (attachment == nullptr) return 0;
  const Fetcher fetcher(*attachment, for_write);
  for (size_t i = 0; i < addresses.size(); ++i) {
    if (fetcher.would_fault(addresses[i])) [[unlikely]]
      return fetcher.fetch(addresses.subspan(i));
  }
  return 0;
}

}  // namespace
}  // namespace farfence::client

using namespace farfence::client;

size_t farfence_fetch(const void* const* addresses, size_t count) { return fetch({addresses, count}, false); }

size_t farfence_fetch_for_write(const void* const* addresses, size_t count) {
  return fetch({addresses, count}, true);
}

void farfence_prefetch(const void* const* addresses, size_t count, bool for_write) {
  if (const Attachment* attachment = current_attachment())
    Fetcher(*attachment, for_write).prefetch({addresses, count});
}

void farfence_read(void* to, const void* from, size_t bytes) {
  if (const Attachment* attachment = current_attachment()) {
    const Fetcher fetcher(*attachment, false);
    const bool one_page =
        reinterpret_cast<uintptr_t>(from) % farfence::kPageBytes + bytes <= farfence::kPageBytes;
    if (one_page && fetcher.is_absent(from) && fetcher.preview(to, from, bytes)) return;
  }
  std::memcpy(to, from, bytes);
}

bool farfence_is_resident(const void* address) {
  const Attachment* attachment = current_attachment();
  return attachment == nullptr || !Fetcher(*attachment, false).is_absent(address);
}
