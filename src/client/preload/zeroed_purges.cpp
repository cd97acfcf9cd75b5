#include "client/preload/zeroed_purges.h"

#include <link.h>

#include <mutex>

#include "client/os/newer_glibc.h"

namespace farfence::client {
namespace {

constexpr uint32_t kMostPagesInOneCall = 256;  // The daemon fills longer runs ahead of their use.
// A zeroed page that is never wanted again keeps its frame until it is evicted.
constexpr uint32_t kLeastAllowance = 64;
constexpr uint32_t kShareOfResident = 8;

// An allocator that is linked into the program cannot be told from the rest of it, and so does not count.
bool is_from_allocator(const SystemCall& call) {
  if (is_for_libc_itself(call)) return true;
  dl_find_object object{};
  if (!libc_has(&_dl_find_object) || _dl_find_object(reinterpret_cast<void*>(caller_of(call)), &object) != 0)
    return false;
  const char* slash = std::strrchr(object.dlfo_link_map->l_name, '/');
  const std::string_view name = slash != nullptr ? slash + 1 : "";
  return (name.starts_with("libjemalloc") || name.starts_with("libmimalloc") ||
          name.starts_with("libtcmalloc")) &&
         is_called_by_name(call, {static_cast<uint8_t*>(object.dlfo_map_start),
                                  static_cast<uint8_t*>(object.dlfo_map_end)});
}

}  // namespace

bool ZeroedPurges::serve(Attachment& attachment, const SystemCall& call) {
  const Arena& arena = attachment.arena;
  const auto advice = static_cast<int>(call.arguments[2]);
  if ((advice != MADV_DONTNEED && advice != MADV_FREE) ||
      call.arguments[1] > kMostPagesInOneCall * kPageBytes)
    return false;
  const std::optional<PageRange> pages = arena.plain_pages(call.arguments[0], call.arguments[1]);
  if (!pages || !is_from_allocator(call) || arena.is_filled_ahead(*pages)) return false;

  // The bits may lag. Then a write below faults, which costs only time.
  const channel::Channel& channel = attachment.host.evictor.channel();
  const channel::PageBits* counted = counted_;
  uint32_t newcomers = 0;
  for (Page page = pages->first; page < pages->end(); ++page) {
    if (!channel.used.test(page)) continue;
    if (!channel.unprotected.test(page)) return false;
    if (counted == nullptr || !counted->test(page)) ++newcomers;
  }
  const auto allowance = static_cast<uint32_t>(std::clamp<uint64_t>(
      channel.statistics.resident_pages / kShareOfResident, kLeastAllowance, kMostPages));
  if ((newcomers != 0 || count_ > allowance) && !admit(attachment, *pages, newcomers, allowance))
    return false;

  for (PageRange run = arena.next_used(*pages); run.count != 0;
       run = arena.next_used({run.end(), pages->end() - run.end()}))
    std::memset(reinterpret_cast<void*>(arena.address_of(run.first)), 0, bytes_of(run.count));
  return true;
}

bool ZeroedPurges::admit(Attachment& attachment, PageRange pages, uint32_t newcomers, uint32_t allowance) {
  const auto lock = attachment.host.mutex.lock_or_borrow([] { return true; });
  if (attachment.host.mutex.is_lent()) return false;  // The lender may hold pages that this would read.
  if (counted_ == nullptr) counted_ = make_page_bits();
  if (counted_ == nullptr) return false;
  // An idle page is read to its end, so few are looked at.
  for (uint32_t idle = 0; idle <= newcomers && count_ != 0 && count_ + newcomers > allowance;)
    idle += review_oldest(attachment) ? 1 : 0;
  if (count_ + newcomers > allowance) return false;
  const channel::PageBits& used = attachment.host.evictor.channel().used;
  for (Page page = pages.first; page < pages.end() && count_ < kMostPages; ++page) {
    if (used.test(page) && !counted_.load()->test(page)) enter(page);
  }
  return true;
}

// Returns whether it still counts. A new owner may be writing to it meanwhile.
bool ZeroedPurges::review_oldest(const Attachment& attachment) {
  const Page page = queue_[oldest_];
  oldest_ = (oldest_ + 1) % kMostPages;
  --count_;
  const Arena& arena = attachment.arena;
  const bool idle = attachment.host.evictor.channel().resident.test(page) && arena.is_readable(page) &&
                    holds_zeros(arena.address_of(page));
  if (idle) {
    enter(page);
  } else {
    counted_.load()->set(page, false);
  }
  return idle;
}

void ZeroedPurges::enter(Page page) {
  queue_[(oldest_ + count_++) % kMostPages] = page;
  counted_.load()->set(page, true);
}

}  // namespace farfence::client
