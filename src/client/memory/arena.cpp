#include "client/memory/arena.h"

#include "base/linux.h"
#include "client/evictor/staying_pages.h"
#include "client/memory/long_call.h"

namespace farfence::client {
namespace {

constexpr PageRange kWholeArena{0, kArenaPages};

// Each region is a mapping to the kernel, which allows 65,530. Beyond this many, small holes get guard marks
// in the page tables, which raise SIGSEGV too but add no mapping.
constexpr size_t kMostRegionsAsMappings = 8192;

constexpr Usage kFilledFree{.backed = true, .unreachable_zeros = true};

// Whether the daemon may fill such pages as writable ones.
bool is_writable(Usage usage) { return (usage.protection & PROT_WRITE) != 0 || usage.unreachable_zeros; }

bool is_closed(Usage usage) { return (usage.protection & PROT_READ) == 0 && !is_writable(usage); }

// The start of the pages, up to one step's worth of dirty ones.
PageRange first_step_of_flush(const channel::PageBits& dirty, PageRange pages) {
  Page end = pages.first;
  for (uint32_t count = 0; count < LongCall::kStepPages && end < pages.end(); ++count)
    end = dirty.find(true, end + 1, pages.end());
  return {pages.first, end - pages.first};
}

}  // namespace

void Arena::place_around(uintptr_t base, PageRange local) {
  chosen_base_ = base;
  if (local.count != 0) regions_.assign(local, {Usage::Kind::foreign});
}

MaybeFailure Arena::claim_addresses(Past parents) {
  if (base_ != 0) return std::nullopt;
  if (auto failure = parents.base != 0 ? take_place_of(parents) : take_new_place()) return failure;

  // The kernel merges only pieces that share an anon_vma, and makes one at the first touch: so touch it
  // whole.
  for_each_own_range([&](PageRange pages) {
    if (pages.count == 0) return;
    const PageRange one{pages.first == 0 ? 0 : pages.end() - 1, 1};  // Which has no neighbour to merge with.
    if (on_pages(SYS_mprotect, one, kReadWrite) == 0)
      *reinterpret_cast<volatile char*>(address_of(one.first)) = 0;
    on_pages(SYS_madvise, one, MADV_DONTNEED);
    on_pages(SYS_mprotect, one, PROT_NONE);
  });
  return std::nullopt;
}

MaybeFailure Arena::take_place_of(Past parents) {
  const long result = sys_mmap(parents.base, kArenaBytes, PROT_NONE, kAnonymous | MAP_FIXED_NOREPLACE);
  if (result < 0) return kernel_failure("reserve the addresses of the parent's far memory", result);
  lowest_ = first_page_of(extent_of(parents.lowest));
  base_ = parents.base;
  regions_.assign({lowest_, kArenaPages - lowest_}, {Usage::Kind::foreign});
  return std::nullopt;
}

MaybeFailure Arena::take_new_place() {
  const uintptr_t address = chosen_base_ != 0 ? chosen_base_ : random_arena_address();
  long result = 0;
  for_each_own_range([&](PageRange pages) {
    result = std::min(result, sys_mmap(address + bytes_of(pages.first), bytes_of(pages.count), PROT_NONE,
                                       kAnonymous | MAP_FIXED_NOREPLACE));
  });
  if (result < 0) return kernel_failure("reserve 256 GiB of addresses (is `ulimit -v` set?)", result);
  base_ = address;
  return std::nullopt;
}

MaybeFailure Arena::serve_faults() {
  if (chosen_base_ == 0) return failure_if_negative("register far memory", enrol(base_, kArenaBytes, 0));
  long result = 0;
  regions_.for_each(kWholeArena, [&](const Region& region) {
    if (region.usage.is_foreign()) return host_.evictor.channel().foreign.set(region.pages, true);
    result = std::min(result, enrol(address_of(region.pages.first), bytes_of(region.pages.count), 0));
  });
  return failure_if_negative("register far memory", result);
}

farfence_error Arena::map(PageRange pages, int protection, Contents contents) {
  const bool backed = protection != PROT_NONE || contents == Contents::to_come;
  const Usage usage{Usage::Kind::far, static_cast<uint8_t>(protection), backed};
  if (contents == Contents::zeros && (protection & PROT_WRITE) != 0 && !kernel_would_open(pages))
    return FARFENCE_ERROR_SYSTEM;
  // Nothing may be replaced while room can still be refused.
  if (!prepare_to_take_back(pages, backed ? protection | PROT_READ : PROT_NONE)) return FARFENCE_ERROR_SYSTEM;
  if (const farfence_error error = usage.backed ? commitment_.back(pages) : FARFENCE_OK) return error;
  lowest_ = std::min(lowest_, pages.first);
  const Hold hold = hold_access(pages);
  replace(pages, usage);
  if (contents == Contents::to_come) clear(pages);
  if (on_pages(SYS_mprotect, pages, protection) < 0) {
    unmap(pages);
    return FARFENCE_ERROR_SYSTEM;
  }
  mark_protection(pages);
  return FARFENCE_OK;
}

long Arena::advise_kernel(PageRange pages, int advice) const {
  struct Advice {
    void operator()() { result = arena->on_pages(SYS_madvise, pages, advice); }

    const Arena* arena;
    PageRange pages;
    int advice;
    long result = 0;
  };
  return host_.evictor.have_done(Advice{this, pages, advice}).result;
}

std::optional<PageRange> Arena::find_place(size_t bytes) {
  const auto found = bytes <= kArenaBytes ? regions_.find_free(pages_for(bytes)) : std::nullopt;
  if (found) return found;
  host_.evictor.channel().mailbox.bytes = bytes;
  host_.call(channel::Call::no_addresses);
  return std::nullopt;
}

PageRange Arena::fill_free(uint32_t count) {
  const std::optional<PageRange> pages = has_guards_ ? std::nullopt : regions_.find_free(count);
  if (!pages || commitment_.back(*pages) != FARFENCE_OK) return {};
  lowest_ = std::min(lowest_, pages->first);
  regions_.assign(*pages, kFilledFree);
  if (!host_.evictor.unreachable_zeros().mark(*pages)) return unmap(*pages), PageRange{};
  mark_writable(*pages, true);
  host_.call(channel::Call::fill, *pages);
  return *pages;
}

bool Arena::map_filled(PageRange pages) {
  const auto is_taken = [](const Region& region) { return region.usage != kFilledFree; };
  if (regions_.any_of(pages, is_taken) || on_pages(SYS_mprotect, pages, kReadWrite) < 0)
    return stop_filling_free(pages), false;
  host_.evictor.unreachable_zeros().unmark(pages);
  regions_.assign(pages, {Usage::Kind::far, kReadWrite, /*backed=*/true});
  return true;
}

void Arena::stop_filling_free(PageRange pages) {
  regions_.for_each(pages, [&](const Region& region) {
    if (region.usage == kFilledFree) unmap(region.pages);
  });
}

// If the pages have contents to lose, free pages are tried.
bool Arena::kernel_would_open(PageRange pages) const {
  bool has_contents = false;
  uint32_t closed = 0;
  regions_.for_each(pages, [&](const Region& region) {
    has_contents |= (region.usage.backed && !region.usage.unreachable_zeros) || region.usage.is_foreign();
    if ((region.usage.protection & PROT_WRITE) == 0) closed += region.pages.count;
  });
  const auto trial = has_contents && closed != 0 ? regions_.find_free(closed) : std::nullopt;
  if (!trial) return true;
  const Hold hold = hold_access(*trial);
  const long result = on_pages(SYS_mprotect, *trial, kReadWrite);
  on_pages(SYS_mprotect, *trial, PROT_NONE);
  return result == 0;
}

void Arena::unmap(PageRange pages) {
  const Hold hold = hold_access(pages);
  replace(pages, {});
  const PageRange hole = regions_.at(pages.first).pages;
  const bool own_mapping = regions_.size() <= kMostRegionsAsMappings || hole.count >= kExtentPages;
  // The kernel walks any page tables that are left, with a lock that other threads' faults need.
  constexpr uint32_t kMostAtOnce = 256 * kExtentPages;
  for (Page first = pages.first; pages.end() - first > kMostAtOnce; first += kMostAtOnce)
    on_pages(SYS_mprotect, {first, kMostAtOnce}, PROT_NONE);
  if (own_mapping && on_pages(SYS_mprotect, hole, PROT_NONE) == 0) return;
  has_guards_ = true;
  long result = on_pages(SYS_madvise, pages, kernel::kMadvGuardInstall);
  if (result == -EINVAL) result = on_pages(SYS_mprotect, hole, PROT_NONE);  // Linux 6.12 has no guard marks.
  if (result == 0) return;
  poison(pages);
}

// With no mapping to spare, a touch of freed pages can still be made to raise SIGBUS.
void Arena::poison(PageRange pages) {
  has_poison_ = true;
  commitment_.keep_bands();
  for (Page first = pages.first; first < pages.end();) {
    const PageRange band = userfaults().first_band({first, pages.end() - first});
    kernel::UffdioPoison request{.range = {address_of(first), bytes_of(band.count)}};
    const long result = host_.evictor.control(userfaults().stripe_of(first), kernel::kUffdioPoison, request);
    if (request.updated <= 0 && result != -EEXIST) return;
    first += request.updated > 0 ? request.updated / kPageBytes : 1;  // An earlier hole has poison already.
  }
}

// Nothing here touches what is mapped there, since no page is still locked or used when it is replaced.
void Arena::cede(PageRange pages) {
  host_.evictor.channel().foreign.set(pages, true);
  set_flag(pages, &Usage::locked, false);
  recount_locks();
  regions_.for_each(pages, [&](const Region& region) {
    if (region.usage.is_foreign()) return;
    commitment_.clear(region.pages);
    replace(region.pages, {});
  });
  regions_.assign(pages, {Usage::Kind::foreign});
}

void Arena::shield_from_loads(uintptr_t mapping, PageRange pages) {
  if (!host_.evictor.may_have_userfaultfd(mapping)) return;
  regions_.for_each(pages, [&](const Region& region) {
    if (!region.usage.is_foreign()) clear(region.pages);
  });
}

farfence_error Arena::protect(PageRange pages, int protection) {
  const bool accessible = protection != PROT_NONE;
  const bool writable = (protection & PROT_WRITE) != 0;
  if (const farfence_error error = accessible ? commitment_.back(pages) : FARFENCE_OK) return error;
  const Hold hold = hold_writes(writable ? PageRange{} : pages);
  if (!writable) prepare_for_no_writing(pages, protection);
  host_.evictor.read_only_pages().unmark(pages);
  if (change_protection(pages, protection) < 0) {
    mark_protection(pages);
    return FARFENCE_ERROR_SYSTEM;
  }
  stop_filling(pages);
  regions_.for_each(pages, [&](Region region) {
    region.usage.protection = protection;
    region.usage.backed |= accessible;
    regions_.assign(region.pages, region.usage);
  });
  mark_protection(pages);
  if (writable) brief_protections_.on_giving_writing(pages);
  return FARFENCE_OK;
}

long Arena::change_protection(PageRange pages, int protection) const {
  const MappingChange change(protection == kReadWrite ? PageRange{} : pages);
  return on_pages(SYS_mprotect, pages, protection);
}

// The kernel moves only writable pages. A dirty page that is read-only leaves slowly, and one that is not
// even readable only if the process may open its /proc/PID/mem. One that a fork has shared leaves before it
// is closed: see write_back_closed.
void Arena::prepare_for_no_writing(PageRange pages, int protection) {
  const channel::Channel& channel = host_.evictor.channel();
  const bool closes = (protection & PROT_READ) == 0;
  const bool can_leave = !closes || reads_closed_pages();
  const bool closes_shared = closes && regions_.any_of(pages, [&](const Region& region) {
    return region.usage.backed && !channel.guarded.all(false, region.pages);
  });
  const auto may_stay_dirty = [&] {
    return (can_leave && are_dirty_in_long_runs(channel, pages)) ||
           brief_protections_.on_taking_writing(pages, can_leave);
  };
  if (closes_shared ||
      regions_.any_of(pages, [](const Region& region) { return is_writable(region.usage); })) {
    mark_writable(pages, false);
    if (!may_be_dirty(channel, pages) || (!closes_shared && may_stay_dirty()) || write_back(pages)) return;
  }
  if (can_leave || !regions_.any_of(pages, [&](const Region& region) { return may_leave_dirty(region); }))
    return;
  // This is their last chance, and none leaves while a child maps it.
  std::ignore = unshare(address_of(pages.first), bytes_of(pages.count));
  regions_.for_each(pages, [&](const Region& region) {
    if ((region.usage.protection & PROT_READ) != 0 && may_leave_dirty(region))
      write_back_under(region, region.usage.protection & ~PROT_WRITE);
  });
}

bool Arena::may_leave_dirty(const Region& region) const {
  return region.usage.backed && !region.usage.locked && !is_filled_ahead(region.pages) &&
         !host_.evictor.channel().unprotected.all(false, region.pages);
}

// It gives up if donors do not answer, so that the fork can be refused in time.
void Arena::write_back_closed() {
  if (!reads_closed_pages() || !daemon_serves_closed_pages()) return;
  std::ignore = regions_.any_of(kWholeArena, [&](const Region& region) {
    if (!is_closed(region.usage) || !may_leave_dirty(region)) return false;
    const LongCall whole(*this, {region.pages});
    return !write_back(region.pages, channel::Call::flush_briefly);
  });
}

// The same for what the parent could not write back. This child may be unable to read what its parent could.
// It has one thread, which has yet to return from fork, so nobody can see its pages open.
void Arena::write_back_in_new_child(const Region& region) {
  write_back_under(region, reads_closed_pages() ? region.usage.protection : PROT_READ);
  mark_protection(region.pages);
}

// Leaves the region's protection as it was.
void Arena::write_back_under(const Region& region, int protection) {
  const auto [pages, usage] = region;
  if (change_protection(pages, protection) == 0) {
    host_.evictor.read_only_pages().mark(pages);
    write_back(pages);
    host_.evictor.read_only_pages().unmark(pages);
  }
  if (const long result = on_pages(SYS_mprotect, pages, usage.protection); result < 0)
    stop_program({"cannot protect far memory (is vm.max_map_count too low?): ", cause_of(result)});
}

void Arena::discard(PageRange pages) {
  regions_.for_each(pages, [&](Region region) {
    if (!region.usage.backed || region.usage.unreachable_zeros) return;
    region.usage.backed = region.usage.protection != PROT_NONE;
    if (region.usage.backed) return commitment_.give_back(region.pages);
    host_.evictor.read_only_pages().unmark(region.pages);
    regions_.assign(region.pages, region.usage);
    commitment_.empty(region.pages);
  });
}

// The caller's stack may be far, and this library's frames lie below the program's.
bool Arena::has_own_frames(PageRange pages) const {
  constexpr uintptr_t kDeepest = 16 << 10;
  const auto frame = reinterpret_cast<uintptr_t>(__builtin_frame_address(0));
  return address_of(pages.first) < frame + kDeepest && frame - kDeepest < address_of(pages.end());
}

// Only a dirty page can be held for a write, and a flush tests those. That takes a millisecond, so a short
// range keeps them instead. An extent that has some is discarded before much of it has been sent.
void Arena::discard_unheld(PageRange pages) {
  const channel::PageBits& dirty = host_.evictor.channel().unprotected;
  if (pages.count < kExtentPages && !dirty.all(false, pages)) return;
  if (has_own_frames(pages)) return;
  const Hold hold = hold_writes(pages);
  for (Page first = pages.first; first < pages.end(); LongCall::let_others_in()) {
    const Extent end = std::max(extent_of(dirty.find(true, first, pages.end())), extent_of(first) + 1);
    const PageRange piece{first, std::min(first_page_of(end), pages.end()) - first};
    if (next_used(piece).count == 0 || write_back(piece)) discard(piece);
    first = piece.end();
  }
}

bool Arena::fill_ahead(PageRange pages) {
  if (commitment_.back(pages) != FARFENCE_OK) return false;
  set_flag(pages, &Usage::backed, true);
  host_.evictor.read_only_pages().unmark(pages);
  if (!host_.evictor.unreachable_zeros().mark(pages)) return false;
  set_flag(pages, &Usage::unreachable_zeros, true);
  mark_writable(pages, true);
  return true;
}

void Arena::fill_ahead_as_writable(PageRange pages) {
  if (!fill_ahead(pages)) return;
  regions_.for_each(pages, [&](Region region) {
    region.usage.protection = kReadWrite;
    region.usage.unreachable_zeros = false;
    regions_.assign(region.pages, region.usage);
  });
}

bool Arena::open_filled(PageRange pages, uint32_t following) {
  PageMarks& unreachable_zeros = host_.evictor.unreachable_zeros();
  if (following > kArenaPages - pages.end() ||
      !unreachable_zeros.all_marked({pages.first, pages.count + following}))
    return false;
  if (on_pages(SYS_mprotect, pages, kReadWrite) < 0) return false;
  unreachable_zeros.unmark(pages);
  return true;
}

bool Arena::is_readable(Page page) const {
  return (regions_.at(page).usage.protection & PROT_READ) != 0 && !is_filled_ahead({page, 1});
}

void Arena::await_end_of_zeroing(Page page) const {
  constexpr timespec kNap{.tv_sec = 0, .tv_nsec = 20'000};
  const channel::Channel& channel = host_.evictor.channel();
  while (channel.getting_zeros.load().contains(page) && channel.ends.both_have(channel::kZeroPages))
    sleep_while(Word(), 0, &kNap);
}

std::optional<PageRange> Arena::pages_at(uintptr_t address, size_t bytes) const {
  if (address % kPageBytes != 0 || !holds(address) || bytes > address_of(kArenaPages) - address)
    return std::nullopt;
  return PageRange{static_cast<Page>(page_of(address)), static_cast<uint32_t>(pages_for(bytes))};
}

std::optional<PageRange> Arena::plain_pages(uintptr_t address, size_t bytes) const {
  const std::optional<PageRange> pages = pages_at(address, bytes);
  return pages && !has_locked_ && host_.evictor.channel().writable.all(true, *pages) ? pages : std::nullopt;
}

bool Arena::is_plainly_empty(uintptr_t address, size_t bytes) const {
  const std::optional<PageRange> pages = plain_pages(address, bytes);
  return pages && host_.evictor.channel().used.all(false, *pages) && !commitment_.can_give_back(*pages);
}

PageRange Arena::next_used(PageRange pages) const {
  const channel::PageBits& used = host_.evictor.channel().used;
  const Page first = used.find(true, pages.first, pages.end());
  return {first, used.find(false, first, pages.end()) - first};
}

bool Arena::write_back(PageRange pages, channel::Call flush) {
  const channel::Channel& channel = host_.evictor.channel();
  for (bool all_left = true;; LongCall::let_others_in()) {
    const PageRange step = first_step_of_flush(channel.unprotected, pages);
    host_.call(flush, step);
    all_left &= channel.mailbox.value == 0;
    pages = {step.end(), pages.count - step.count};
    if (pages.count == 0 || (!all_left && flush == channel::Call::flush_briefly)) return all_left;
  }
}

// A fetched page may leave again before it is read, but not every time.
long Arena::read_closed(PageRange pages, uintptr_t to) {
  constexpr int kMostFetchesInVain = 1000;
  for (int in_vain = 0; pages.count != 0;) {
    uint32_t done = host_.evictor.read_closed(pages, to);
    if (done == 0) {
      const channel::Mailbox& mailbox = host_.evictor.channel().mailbox;
      if (++in_vain > kMostFetchesInVain) return -EFAULT;
      if (host_.call(channel::Call::fetch, pages) != FARFENCE_OK)
        return mailbox.refusal == channel::Refusal::invalid ? -EFAULT : -EBUSY;
      done = mailbox.value;
      std::memset(reinterpret_cast<void*>(to), 0, bytes_of(done));
    }
    if (done != 0) in_vain = 0;
    pages = {pages.first + done, pages.count - done};
    to += bytes_of(done);
  }
  return 0;
}

bool Arena::unshare(uintptr_t address, size_t bytes) {
  channel::Channel& channel = host_.evictor.channel();
  const std::optional<PageRange> far = pages_at(address, bytes);
  if (!channel.ends.both_have(channel::kMigrations) || (far && channel.mailbox.fork_edges == 0)) return true;
  channel.mailbox.bytes = address;
  far ? host_.call(channel::Call::unshare, *far)
      : host_.call(channel::Call::unshare_local, {0, static_cast<uint32_t>(pages_for(bytes))});
  return channel.mailbox.value == 0;
}

uint32_t Arena::move(PageRange from, Page to) {
  const uint32_t moved = move_alone(host_.evictor, from, to);
  if (moved != 0) host_.call(channel::Call::take_in, {to, moved});
  return moved;
}

void Arena::fill(PageRange pages, uintptr_t local_contents) {
  if (is_closed(regions_.at(pages.first).usage)) host_.evictor.read_only_pages().mark(pages);
  const size_t bytes = bytes_of(pages.count);
  for (size_t done = 0, most = bytes; done < bytes;) {
    const PageRange band = userfaults().first_band(*pages_at(address_of(pages.first) + done, bytes - done));
    uffdio_copy request{.dst = address_of(band.first),
                        .src = local_contents + done,
                        .len = std::min(most, bytes_of(band.count))};
    const long result = host_.evictor.control(userfaults().stripe_of(band.first), UFFDIO_COPY, request);
    if (request.copy > 0) {
      done += request.copy;
    } else if (result == -ENOENT && request.len > kPageBytes) {
      most = kPageBytes;  // One call cannot span two mappings.
    } else if (result != -EAGAIN) {
      stop_program({"cannot fill far memory: ", cause_of(result)});
    }
  }
  host_.call(channel::Call::take_in, pages);
}

// The page is replaced by a copy, so the flush must show that nothing holds it.
void Arena::rewrite_read_only(Page page) {
  alignas(kPageBytes) static constinit std::array<std::byte, kPageBytes> contents{};
  const PageRange one{page, 1};
  if (!is_readable(page) || is_writable(regions_.at(page).usage) || !write_back(one) ||
      take_room(one) != FARFENCE_OK || on_pages(SYS_madvise, one, MADV_POPULATE_READ) < 0)
    return;
  std::memcpy(contents.data(), reinterpret_cast<void*>(address_of(page)), kPageBytes);
  const Hold hold = hold_access(one);
  clear(one);
  fill(one, reinterpret_cast<uintptr_t>(contents.data()));
}

bool Arena::may_lock(uint32_t count) const {
  uint32_t locked = count;
  regions_.for_each(kWholeArena,
                    [&](const Region& region) { locked += region.usage.locked ? region.pages.count : 0; });
  channel::Channel& channel = host_.evictor.channel();
  const uint32_t granted = channel.locked_pages.exchange(locked);
  if (locked <= granted || (host_.call(channel::Call::lock) == FARFENCE_OK && channel.mailbox.value != 0))
    return true;
  channel.locked_pages = granted;
  return false;
}

bool Arena::kernel_would_lock(uint32_t count) const {
  const std::optional<PageRange> trial = count != 0 ? regions_.find_free(count) : PageRange{};
  if (!trial) return false;
  const long result = on_pages(SYS_mlock2, *trial, MLOCK_ONFAULT);
  on_pages(SYS_munlock, *trial);
  return result == 0;
}

void Arena::set_locked(PageRange pages, bool locked) {
  if (locked) has_locked_ = true;
  regions_.for_each(pages, [&](Region region) {
    if (!region.usage.is_far() || std::exchange(region.usage.locked, locked) == locked) return;
    regions_.assign(region.pages, region.usage);
    host_.evictor.read_only_pages().unmark(region.pages);
    mark_protection(region.pages);
  });
  recount_locks();
}

void Arena::recount_locks() const {
  if (has_locked_) std::ignore = may_lock(0);
}

void Arena::set_flag(PageRange pages, bool Usage::* flag, bool value) {
  regions_.for_each(pages, [&](Region region) {
    if (!region.usage.is_far()) return;
    region.usage.*flag = value;
    regions_.assign(region.pages, region.usage);
  });
}

long Arena::set_inherited(bool inherited) {
  const int advice = inherited ? MADV_DOFORK : MADV_DONTFORK;
  long result = 0;
  for_each_own_range(
      [&](PageRange pages) { result = std::min(result, on_pages(SYS_madvise, pages, advice)); });
  return result;
}

void Arena::settle_in_child() {
  set_locked(kWholeArena, false);
  regions_.for_each(kWholeArena, [&](const Region& region) {
    if (!region.usage.backed && !region.usage.is_foreign()) drop_inherited_poison(region);
    if (region.usage.kept_from_child) return unmap(region.pages);
    if (region.usage.is_foreign()) return host_.evictor.channel().foreign.set(region.pages, true);
    if (region.usage.wiped_in_child) discard(region.pages);
    if (is_writable(region.usage)) return mark_writable(region.pages, true);
    if (is_closed(region.usage) && may_leave_dirty(region)) write_back_in_new_child(region);
  });
}

// A late fault may have had the daemon poison a page that is not in use. The kernel copies that mark to a
// child, whose books do not have it. Where the arena's own poison must stay, all goes at the next use.
void Arena::drop_inherited_poison(const Region& region) const {
  if (has_poison_ && region.usage.is_free()) return;
  if (const long result = on_pages(SYS_madvise, region.pages, MADV_DONTNEED); result < 0)
    stop_program({"cannot empty unused far memory: ", cause_of(result)});
}

// Forgets what the pages held, and records their new usage. The caller holds them, and sets their
// protection.
void Arena::replace(PageRange pages, Usage usage) {
  bool held_anything = false;
  bool was_foreign = false;
  bool was_locked = false;
  regions_.for_each(pages, [&](const Region& old) {
    held_anything |= old.usage.backed || old.usage.is_foreign();
    if (is_writable(old.usage)) mark_writable(old.pages, false);
    if (old.usage.backed) host_.evictor.read_only_pages().unmark(old.pages);
    stop_filling(old.pages);
    if (old.usage.locked) on_pages(SYS_munlock, old.pages);
    if (has_guards_ && old.usage.is_free() && !usage.is_free()) {
      on_pages(SYS_madvise, old.pages, kernel::kMadvGuardRemove);
      if (has_poison_) commitment_.unpoison(old.pages);
      held_anything = true;  // After a late fault there, the daemon would take the mark for a page.
    }
    if (old.usage.is_foreign())
      userfaults().for_each_band(old.pages, [&](PageRange band) { take_back(band, usage.protection); });
    was_locked |= old.usage.locked;
    was_foreign |= old.usage.is_foreign();
  });
  regions_.assign(pages, usage);
  if (was_locked) recount_locks();
  brief_protections_.on_emptying(pages);
  if (was_foreign) commitment_.clear(pages);  // A daemon that is taking over may have seen them mapped.
  if (held_anything) commitment_.empty(pages);
}

// Comes before the program is given the pages. Their `writable` bits are left to the caller.
void Arena::stop_filling(PageRange pages) {
  regions_.for_each(pages, [&](const Region& region) {
    if (!is_writable(region.usage) || !is_filled_ahead(region.pages)) return;
    host_.evictor.unreachable_zeros().unmark(region.pages);
    set_flag(region.pages, &Usage::unreachable_zeros, false);
  });
}

// Accessible pages must be served from their first moment, so they are made elsewhere.
long Arena::map_replacement(PageRange pages, int protection) const {
  if (protection != PROT_NONE) return map_own(bytes_of(pages.count), protection, kAnonymous);
  return sys_mmap(address_of(pages.first), bytes_of(pages.count), PROT_NONE, kAnonymous | MAP_FIXED);
}

bool Arena::prepare_to_take_back(PageRange pages, int protection) const {
  return !regions_.any_of(pages, [&](const Region& region) {
    if (!region.usage.is_foreign()) return false;
    const long made = map_replacement(region.pages, protection);
    if (made >= 0 && protection != PROT_NONE) sys(SYS_munmap, made, bytes_of(region.pages.count));
    return made < 0;
  });
}

// Puts empty far pages in place of foreign ones, within one band. The kernel waits for the daemon to learn of
// a move.
void Arena::take_back(PageRange pages, int protection) {
  const uintptr_t address = address_of(pages.first);
  const size_t bytes = bytes_of(pages.count);
  const long made = map_replacement(pages, protection);
  long result = made < 0 ? made : enrol(made, bytes, userfaults().stripe_of(pages.first));
  if (result == 0 && protection != PROT_NONE)
    result = sys(SYS_mremap, made, bytes, bytes, MREMAP_MAYMOVE | MREMAP_FIXED, address);
  if (result < 0) stop_program({"cannot take addresses back into far memory: ", cause_of(result)});
  host_.evictor.channel().foreign.set(pages, false);
}

long Arena::enrol(uintptr_t address, size_t bytes, Stripe stripe) {
  const auto advise = [&](int advice) { return sys(SYS_madvise, address, bytes, advice); };
  advise(MADV_NOHUGEPAGE);
  advise(MADV_DONTDUMP);  // A core file would show absent pages as zeros.
  // Same-page merging takes a clean page's write protection away. A kernel without it answers EINVAL.
  if (const long result = advise(MADV_UNMERGEABLE); result < 0 && result != -EINVAL) return result;
  if (const long result = advise(MADV_DONTFORK); result < 0) return result;
  uffdio_register request{.range = {address, bytes},
                          .mode = UFFDIO_REGISTER_MODE_MISSING | UFFDIO_REGISTER_MODE_WP};
  return host_.evictor.control(stripe, UFFDIO_REGISTER, request);
}

// Tells the daemon and the evictor what the regions allow. What they forbid has been unmarked already.
void Arena::mark_protection(PageRange pages) {
  regions_.for_each(pages, [&](const Region& region) {
    if (is_writable(region.usage)) return mark_writable(region.pages, true);
    // An inaccessible page is still dirty if it was pinned at its flush.
    const bool readable = (region.usage.protection & PROT_READ) != 0;
    if (!region.usage.locked &&
        (readable || (region.usage.backed && may_be_dirty(host_.evictor.channel(), region.pages))))
      host_.evictor.read_only_pages().mark(region.pages);
  });
}

void Arena::mark_writable(PageRange pages, bool writable) {
  host_.evictor.channel().writable.set(pages, writable);
  if (!writable) await_looks_at(address_of(pages.first), bytes_of(pages.count));
}

}  // namespace farfence::client
