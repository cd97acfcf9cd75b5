#include "host/daemon/arena/userfault.h"

#include "base/linux.h"
#include "host/daemon/arena/previews.h"
#include "host/paging/page_table.h"

namespace farfence::host {
namespace {

// Documentation/admin-guide/mm/pagemap.rst
constexpr uint64_t kPagemapPresent = uint64_t{1} << 63;
constexpr uint64_t kPagemapSwapped = uint64_t{1} << 62;
constexpr uint64_t kPagemapProtected = uint64_t{1} << 57;
// A poison mark looks swapped too, but has the last swap type, which no swap device or migration has.
constexpr uint64_t kPagemapSwapType = 31;

bool is_mark(uint64_t entry) {
  return (entry & kPagemapSwapped) != 0 && (entry & kPagemapSwapType) == kPagemapSwapType;
}

bool is_mapped(uint64_t entry) {
  return (entry & (kPagemapPresent | kPagemapSwapped)) != 0 && !is_mark(entry);
}

Fd open_pagemap(int tid) {
  return Fd(open(fmt::format("/proc/{}/pagemap", tid).c_str(), O_RDONLY | O_CLOEXEC));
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

void Userfault::set_channel(channel::Channel* channel) {
  previews_ = channel != nullptr ? &channel->previews : nullptr;
  removals_.reset();
  if (channel != nullptr && channel->removals.reported) removals_.emplace(channel->removals, arena_);
}

// The kernel reports a fork or a move only when no fault is left to report, and takes no page until then. A
// fault that is served meanwhile just comes back, so all are read before any is served.
bool Userfault::read_reports(std::vector<Fault>& faults) {
  constexpr size_t kMostBeforeEvent = 1 << 16;
  const bool event_waits = expected_fork_ != 0 || (held_back_ && held_back_.exchange(false));
  const size_t first = faults.size();
  bool more = read_some_reports(faults);
  while (more && event_waits && faults.size() < kMostBeforeEvent) more = read_some_reports(faults);
  if (rounds_.on_read(std::span(faults).subspan(first), more)) wake({0, kArenaPages});
  return more;
}

bool Userfault::read_some_reports(std::vector<Fault>& faults) {
  const uint64_t ticket = expected_fork_;  // Afterwards it could be that of a later fork.
  std::array<uffd_msg, 8> buffer;  // NOLINT(cppcoreguidelines-pro-type-member-init): the read fills it.
  const auto read_messages = [&] {
    const ssize_t size = read(fd_.get(), buffer.data(), sizeof buffer);
    return std::span<const uffd_msg>(buffer).first(size > 0 ? size / sizeof(uffd_msg) : 0);
  };
  const auto messages = removals_ ? removals_->read_and_judge(read_messages) : read_messages();
  for (const uffd_msg& message : messages) {
    if (message.event == UFFD_EVENT_FORK)
      on_fork_(std::make_shared<Userfault>(Fd(static_cast<int>(message.arg.fork.ufd)), arena_), ticket);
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
int Userfault::probe() const {
  uffdio_continue request{.range = {arena_, kPageBytes}};
  return ioctl(fd_.get(), UFFDIO_CONTINUE, &request) == 0 ? 0 : errno;
}

bool Userfault::read_pagemap(const Fd& pagemap, Page first, std::span<uint64_t> entries) const {
  const auto offset = static_cast<off_t>(address_of(first) / kPageBytes * sizeof(uint64_t));
  return std::cmp_equal(pread(pagemap.get(), entries.data(), entries.size_bytes(), offset),
                        entries.size_bytes());
}

bool Userfault::is_poisoned_in(int pid, Page page) const {
  uint64_t entry = 0;
  return read_pagemap(open_pagemap(pid), page, {&entry, 1}) && is_mark(entry);
}

// Skips what has no page table at almost no cost. `end` if there is none.
Result<Page> Userfault::first_in_use(const Fd& pagemap, Page from, Page end) const {
  kernel::PageRegion found{};
  kernel::PagemapScan scan{.start = address_of(from),
                           .end = address_of(end),
                           .regions = &found,
                           .region_count = 1,
                           .max_pages = 1,
                           .any_of = kernel::kPageIsPresent | kernel::kPageIsSwapped};
  const int regions = ioctl(pagemap.get(), kernel::kPagemapScan, &scan);
  if (regions < 0) return fail_errno("cannot search its page map");
  return regions == 0 ? end : static_cast<Page>((found.start - arena_) / kPageBytes);
}

Result<std::vector<ResidentRun>> Userfault::resident(int tid, const absl::btree_set<Extent>& extents) const {
  const Fd pagemap = open_pagemap(tid);
  std::array<uint64_t, kExtentPages> entries{};
  // Unlike a search, a read fails if the address space is gone.
  if (!read_pagemap(pagemap, 0, std::span(entries).first(1))) return fail_errno("cannot open its page map");
  std::vector<ResidentRun> runs;
  for (auto extent = extents.begin(); extent != extents.end();) {
    const Page first = first_page_of(*extent);
    const Result<Page> in_use = first_in_use(pagemap, first, first_page_of(*extents.rbegin() + 1));
    FARFENCE_TRY(in_use);
    if (extent_of(*in_use) != *extent) {
      extent = extents.lower_bound(extent_of(*in_use));
      continue;
    }
    if (!read_pagemap(pagemap, first, entries)) return fail_errno("cannot read its page map");
    for (uint32_t index = 0; index < kExtentPages; ++index) {
      if (is_mapped(entries[index]))
        append_resident(runs, first + index, (entries[index] & kPagemapProtected) == 0);
    }
    ++extent;
  }
  return runs;
}

AddressSpace::Installed Userfault::install(PageRange pages, const std::byte* contents, bool writable) {
  const RemovalWatch::Leave leave = removals_ ? removals_->leave_to_map() : RemovalWatch::Leave();
  if (removals_ && !leave) return {.stop = Stop::refused};
  if (previews_ != nullptr && pages.count == 1) give_previews(*previews_, pages.first, contents);
  const uint64_t round = rounds_.current();
  const Installed installed = copy_in(
      pages, contents, (writable ? 0 : UFFDIO_COPY_MODE_WP) | (round != 0 ? UFFDIO_COPY_MODE_DONTWAKE : 0));
  if (round != 0 && round != rounds_.current()) wake(pages);  // It may have ended before they were mapped.
  return installed;
}

AddressSpace::Installed Userfault::copy_in(PageRange pages, const std::byte* contents, uint64_t mode) {
  uint32_t done = 0;
  for (uint32_t most = pages.count; done < pages.count;) {
    uffdio_copy copy{.dst = address_of(pages.first + done),
                     .src = reinterpret_cast<uint64_t>(contents + size_t{done} * kPageBytes),
                     .len = uint64_t{std::min(most, pages.count - done)} * kPageBytes,
                     .mode = mode};
    ioctl(fd_.get(), UFFDIO_COPY, &copy);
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

bool Userfault::unprotect(PageRange pages) {
  uffdio_writeprotect request{.range = {address_of(pages.first), uint64_t{pages.count} * kPageBytes}};
  if (ioctl(fd_.get(), UFFDIO_WRITEPROTECT, &request) == 0) return true;
  if (errno == EAGAIN) {
    held_back_ = true;
    return false;
  }
  wake(pages);  // The mapping is gone, as the thread will find.
  return true;
}

bool Userfault::protect(PageRange pages) {
  uffdio_writeprotect request{.range = {address_of(pages.first), uint64_t{pages.count} * kPageBytes},
                              .mode = UFFDIO_WRITEPROTECT_MODE_WP};
  return ioctl(fd_.get(), UFFDIO_WRITEPROTECT, &request) == 0;
}

bool Userfault::poison(Page page) {
  kernel::UffdioPoison request{.range = {address_of(page), kPageBytes}};
  return ioctl(fd_.get(), kernel::kUffdioPoison, &request) == 0;
}

void Userfault::wake(PageRange pages) {
  uffdio_range range{address_of(pages.first), uint64_t{pages.count} * kPageBytes};
  ioctl(fd_.get(), UFFDIO_WAKE, &range);
}

}  // namespace farfence::host
