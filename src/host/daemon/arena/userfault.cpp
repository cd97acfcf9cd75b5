#include "host/daemon/arena/userfault.h"

#include <poll.h>

#include "base/linux.h"
#include "base/proc_files.h"
#include "host/daemon/arena/page_map.h"
#include "host/daemon/arena/previews.h"
#include "host/paging/page_table.h"

namespace farfence::host {
namespace {

constexpr uint64_t kPagemapSwapped = uint64_t{1} << 62;
constexpr uint64_t kPagemapProtected = uint64_t{1} << 57;
constexpr uint64_t kPageIsUnprotected = 1 << 1;  // PAGE_IS_WRITTEN
// A poison mark looks swapped too, but has the last swap type, which no swap device or migration has.
constexpr uint64_t kPagemapSwapType = 31;

bool is_mark(uint64_t entry) {
  return (entry & kPagemapSwapped) != 0 && (entry & kPagemapSwapType) == kPagemapSwapType;
}

bool is_mapped(uint64_t entry) {
  return (entry & (kPagemapPresent | kPagemapSwapped)) != 0 && !is_mark(entry);
}

}  // namespace

Result<Fd> Userfault::open_device() {
  if (Fd device(open("/dev/userfaultfd", O_RDWR | O_CLOEXEC)); device) return device;
  return fail_errno("a host must run as root on Linux 6.12 or later: cannot open /dev/userfaultfd");
}

// A report of mremap needs only to be read. Without that feature, a mapping that moves is no longer served.
Result<> Userfault::enable(int fd, bool report_removals) {
  uffdio_api api{.api = UFFD_API,
                 .features = UFFD_FEATURE_EVENT_FORK | UFFD_FEATURE_EVENT_REMAP | UFFD_FEATURE_THREAD_ID |
                             kernel::kUffdFeatureMove | kernel::kUffdFeaturePoison};
  if (report_removals) api.features |= UFFD_FEATURE_EVENT_REMOVE;
  if (ioctl(fd, UFFDIO_API, &api) != 0) {
    return fail_errno("cannot set up userfaultfd; the host needs CAP_SYS_PTRACE and Linux 6.12 or later");
  }
  return {};
}

// Until then the kernel takes no other request, and does not look at its argument.
bool Userfault::is_enabled(int fd) { return ioctl(fd, UFFDIO_WAKE, nullptr) != 0 && errno == EFAULT; }

void Userfault::add(Stripe stripe, Fd descriptor) {
  descriptors_[stripe] = std::move(descriptor);
  stripes_ |= channel::only(stripe);
}

void Userfault::inherit_bands(const Userfault& parent) {
  if (std::has_single_bit(parent.stripes())) return;
  inherited_bands_.assign(parent.striping_->of_extent.begin(), parent.striping_->of_extent.end());
}

// Any stripe can change any page, but wakes only its own sleepers.
Stripe Userfault::stripe_of(Extent extent) const {
  const StripeSet all = stripes();
  if (striping_ != nullptr && !std::has_single_bit(all) && extent < kArenaExtents) {
    const Stripe named = striping_->of_extent[extent].load(std::memory_order_relaxed) % channel::kStripes;
    if (has(named)) return named;
  }
  return static_cast<Stripe>(std::countr_zero(all));
}

PageRange Userfault::first_band(PageRange pages) const {
  return channel::first_band(pages, [&](Extent extent) { return stripe_of(extent); });
}

void Userfault::set_channel(channel::Channel* channel, std::function<void()> on_due,
                            std::span<std::byte> unjudged_reports) {
  striping_ = channel != nullptr ? &channel->striping : nullptr;
  const std::vector<Stripe> inherited = std::exchange(inherited_bands_, {});
  for (Extent extent = 0; channel != nullptr && extent < inherited.size(); ++extent) {
    if (const Stripe stripe = channel::in_child(inherited[extent], stripes()))
      channel->striping.of_extent[extent].store(stripe, std::memory_order_relaxed);
  }
  previews_ = channel != nullptr ? &channel->previews : nullptr;
  if (channel == nullptr) paused_.reset();
  if (channel != nullptr) paused_.emplace(channel->pause, std::move(on_due));
  removals_.reset();
  if (channel != nullptr && channel->removals.reported)
    removals_.emplace(channel->removals, arena_, unjudged_reports);
}

// The kernel reports a fork or a move only when no fault is left to report, and takes no page until then. A
// fault that is served meanwhile just comes back, so all are read before any is served.
StripeSet Userfault::read_reports(std::vector<Fault>& faults, StripeSet stripes) {
  constexpr size_t kEnough = 15;  // For one request.
  constexpr size_t kMostBeforeEvent = 1 << 16;
  stripes &= this->stripes();
  if (stripes == 0) return 0;
  const bool event_waits = expected_fork_ != 0 || (held_back_ && held_back_.exchange(false));
  const size_t most = event_waits ? kMostBeforeEvent : faults.size() + kEnough;
  Stripe stripe = next_to_read_.load(std::memory_order_relaxed);
  StripeSet unread = stripes;
  while (unread != 0 && faults.size() < most) {
    stripe = (stripe + std::countr_zero(std::rotr(unread, stripe))) % channel::kStripes;
    const bool more = read_some_reports(faults, stripe);
    if (!more) stripes &= ~channel::only(stripe);
    if (!more || !event_waits) unread &= ~channel::only(stripe);
  }
  if (unread != 0) next_to_read_.store((stripe + 1) % channel::kStripes, std::memory_order_relaxed);
  return stripes;
}

StripeSet Userfault::with_reports() const {
  std::array<pollfd, channel::kStripes> asked{};
  for (Stripe stripe = 0; stripe < channel::kStripes; ++stripe)
    asked[stripe] = {.fd = has(stripe) ? fd(stripe) : -1, .events = POLLIN};
  poll(asked.data(), asked.size(), 0);
  StripeSet readable = 0;
  for (Stripe stripe = 0; stripe < channel::kStripes; ++stripe) {
    if (asked[stripe].revents != 0) readable |= channel::only(stripe);
  }
  return readable;
}

size_t Userfault::unread_reports() const {
  size_t count = 0;
  channel::for_each_stripe(with_reports(), [&](Stripe stripe) {
    const uint64_t pending = number_in(fmt::format("/proc/self/fdinfo/{}", fd(stripe)), "pending:");
    if (pending != UINT64_MAX) count += pending;
  });
  return count;
}

bool Userfault::read_some_reports(std::vector<Fault>& faults, Stripe stripe) {
  const uint64_t ticket = expected_fork_;  // Afterwards it could be that of a later fork.
  std::array<uffd_msg, 8> buffer;  // NOLINT(cppcoreguidelines-pro-type-member-init): the read fills it.
  const auto read_into = [&](std::span<uffd_msg> room) -> size_t {
    return std::max(read(fd(stripe), room.data(), room.size_bytes()), ssize_t{0}) / sizeof(uffd_msg);
  };
  const auto messages =
      std::span(buffer).first(removals_ ? removals_->read_and_judge(buffer, read_into) : read_into(buffer));
  for (const uffd_msg& message : messages) {
    if (message.event == UFFD_EVENT_FORK)
      on_fork_(stripe, Fd(static_cast<int>(message.arg.fork.ufd)), ticket);
    const auto& fault = message.arg.pagefault;
    const uint64_t page = (fault.address - arena_) / kPageBytes;
    if (message.event != UFFD_EVENT_PAGEFAULT || page >= kArenaPages) continue;
    faults.push_back({.page = static_cast<Page>(page),
                      .write = (fault.flags & UFFD_PAGEFAULT_FLAG_WRITE) != 0,
                      .protection = (fault.flags & UFFD_PAGEFAULT_FLAG_WP) != 0,
                      .thread = static_cast<int>(fault.feat.ptid)});
  }
  return messages.size() == buffer.size();
}

// Private memory has no page cache to continue from, so this always fails: with EAGAIN during a fork, and
// with ESRCH once the address space is gone.
int Userfault::probe(Stripe stripe) const {
  uffdio_continue request{.range = {arena_, kPageBytes}};
  return ioctl(fd(stripe), UFFDIO_CONTINUE, &request) == 0 ? 0 : errno;
}

bool Userfault::address_space_lives() const { return probe(std::countr_zero(stripes())) != ESRCH; }

bool Userfault::has_unread_event(StripeSet among) const {
  bool found = false;
  channel::for_each_stripe(among, [&](Stripe stripe) { found = found || probe(stripe) == EAGAIN; });
  return found;
}

void Userfault::expect_fork(uint64_t ticket) {
  expected_fork_ = ticket != 0 && has_unread_event(stripes()) ? 0 : ticket;
  half_forked_ = false;
}

bool Userfault::await_rest_of_fork(StripeSet reported) {
  const bool more = has_unread_event(stripes() & ~reported);
  half_forked_ = more;
  if (expected_fork_ == 0) half_forked_ = false;  // It has been called off meanwhile.
  return more;
}

bool Userfault::is_poisoned_in(int pid, Page page) const {
  uint64_t entry = 0;
  return read_pagemap(open_pagemap(pid), address_of(page), {&entry, 1}) && is_mark(entry);
}

bool Userfault::list_swapped(const Fd& pagemap, PageRange pages, std::vector<ResidentRun>& runs) const {
  std::vector<uint64_t> entries(pages.count);
  if (!read_pagemap(pagemap, address_of(pages.first), entries)) return false;
  for (uint32_t index = 0; index < pages.count; ++index) {
    if (is_mapped(entries[index]))
      runs.push_back({.pages = {pages.first + index, 1}, .dirty = (entries[index] & kPagemapProtected) == 0});
  }
  return true;
}

// A search looks only at page tables, while a read of the page map takes a cache miss for each page.
Result<std::vector<ResidentRun>> Userfault::resident(int tid, PageRange pages) const {
  const Fd pagemap = open_pagemap(tid);
  std::vector<ResidentRun> runs;
  std::array<kernel::PageRegion, 256> found{};
  const auto page_at = [&](uint64_t address) { return static_cast<Page>((address - arena_) / kPageBytes); };
  for (Page next = pages.first; next < pages.end();) {
    kernel::PagemapScan scan{.start = address_of(next),
                             .end = address_of(pages.end()),
                             .regions = found.data(),
                             .region_count = found.size(),
                             .any_of = kernel::kPageIsPresent | kernel::kPageIsSwapped,
                             .reported = kernel::kPageIsPresent | kPageIsUnprotected | kernel::kPageIsZeros};
    const int count = ioctl(pagemap.get(), kernel::kPagemapScan, &scan);
    if (count < 0) return fail_errno("cannot search its page map");
    for (const auto& [from, to, kinds] : std::span(found).first(count)) {
      for (Page page = page_at(from); page < page_at(to); page = next) {
        next = std::min(page_at(to), first_page_of(extent_of(page) + 1));
        if ((kinds & kernel::kPageIsPresent) != 0) {
          runs.push_back({.pages = {page, next - page},
                          .dirty = (kinds & kPageIsUnprotected) != 0,
                          .zeros = (kinds & kernel::kPageIsZeros) != 0});
        } else if (!list_swapped(pagemap, {page, next - page}, runs)) {
          return fail_errno("cannot read its page map");
        }
      }
    }
    if (count < std::ssize(found)) break;
  }
  // Unlike a search, a read fails if the address space is gone.
  if (uint64_t entry = 0; !read_pagemap(pagemap, arena_, {&entry, 1}))
    return fail_errno("cannot open its page map");
  return runs;
}

AddressSpace::Installed Userfault::install(PageRange pages, const std::byte* contents, bool writable) {
  const RemovalWatch::Leave leave = removals_ ? removals_->leave_to_map() : RemovalWatch::Leave();
  if (half_forked_ || (removals_ && !leave)) return {.stop = Stop::refused};
  if (previews_ != nullptr && pages.count == 1) give_previews(*previews_, pages.first, contents);
  const std::optional<uint32_t> pause = current_pause();
  const Installed installed = copy_in(
      pages, contents, (writable ? 0 : UFFDIO_COPY_MODE_WP) | (pause ? UFFDIO_COPY_MODE_DONTWAKE : 0));
  if (pause && installed.pages != 0) paused_->add({pages.first, installed.pages}, *pause);
  return installed;
}

void Userfault::wake_paused_threads(Instant now, absl::FunctionRef<void()> call_for_help) {
  std::optional<PageRange> pages = paused_ ? paused_->take(now) : std::nullopt;
  if (pages && paused_->due() != kNever) call_for_help();
  for (; pages; pages = paused_->take(now)) wake(*pages);
}

AddressSpace::Installed Userfault::copy_in(PageRange pages, const std::byte* contents, uint64_t mode) {
  uint32_t done = 0;
  for (uint32_t most = pages.count; done < pages.count;) {
    const PageRange band = first_band({pages.first + done, std::min(most, pages.count - done)});
    uffdio_copy copy{.dst = address_of(band.first),
                     .src = reinterpret_cast<uint64_t>(contents + size_t{done} * kPageBytes),
                     .len = uint64_t{band.count} * kPageBytes,
                     .mode = mode};
    ioctl(fd_for(band.first), UFFDIO_COPY, &copy);
    if (copy.copy > 0) {
      done += static_cast<uint32_t>(copy.copy / kPageBytes);
    } else if (errno == ENOENT && copy.len > kPageBytes) {
      most = 1;  // One call cannot span two mappings.
    } else {
      if (errno == EAGAIN) held_back_ = true;
      return {.pages = done, .stop = errno == EEXIST ? Stop::present : Stop::refused};
    }
  }
  return {.pages = done};
}

uint32_t Userfault::map_zero_page(PageRange pages) {
  const RemovalWatch::Leave leave = removals_ ? removals_->leave_to_map() : RemovalWatch::Leave();
  if (half_forked_ || (removals_ && !leave)) return 0;
  for (; pages.count != 0; pages.count /= 2) {  // One call cannot span two mappings.
    uffdio_zeropage request{.range = {address_of(pages.first), uint64_t{pages.count} * kPageBytes},
                            .mode = UFFDIO_ZEROPAGE_MODE_DONTWAKE};
    ioctl(fd_for(pages.first), UFFDIO_ZEROPAGE, &request);
    if (request.zeropage > 0) return static_cast<uint32_t>(request.zeropage / kPageBytes);
    if (errno != ENOENT) break;
  }
  return 0;
}

int Userfault::set_protection(PageRange pages, uint64_t mode) const {
  uffdio_writeprotect request{.range = {address_of(pages.first), uint64_t{pages.count} * kPageBytes},
                              .mode = mode};
  return ioctl(fd_for(pages.first), UFFDIO_WRITEPROTECT, &request) == 0 ? 0 : errno;
}

// In one call, whatever the stripes, so that a refusal has changed no page.
bool Userfault::unprotect(PageRange pages) {
  const std::optional<uint32_t> pause = current_pause();
  const int error =
      half_forked_ ? EAGAIN : set_protection(pages, pause ? UFFDIO_WRITEPROTECT_MODE_DONTWAKE : 0);
  if (error == EAGAIN) {
    held_back_ = true;
    return false;
  }
  // After an error the mapping is gone, as the thread will find.
  if (pause) {
    paused_->add(pages, *pause);
  } else if (error != 0 || first_band(pages).count != pages.count) {
    wake(pages);
  }
  return true;
}

bool Userfault::protect(PageRange pages) { return set_protection(pages, UFFDIO_WRITEPROTECT_MODE_WP) == 0; }

bool Userfault::poison(Page page) {
  kernel::UffdioPoison request{.range = {address_of(page), kPageBytes}};
  return !half_forked_ && ioctl(fd_for(page), kernel::kUffdioPoison, &request) == 0;
}

void Userfault::wake(PageRange pages) {
  uffdio_range range{address_of(pages.first), uint64_t{pages.count} * kPageBytes};
  const bool one_band = striping_ != nullptr && extent_of(pages.first) == extent_of(pages.end() - 1);
  channel::for_each_stripe(one_band ? channel::only(stripe_of(extent_of(pages.first))) : stripes(),
                           [&](Stripe stripe) { ioctl(fd(stripe), UFFDIO_WAKE, &range); });
}

}  // namespace farfence::host
