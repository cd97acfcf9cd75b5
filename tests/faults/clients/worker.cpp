#include "worker.h"

#include <sys/mman.h>
#include <sys/wait.h>

#include <algorithm>
#include <atomic>
#include <csetjmp>
#include <csignal>
#include <cstring>
#include <numeric>
#include <thread>

#include "memory.h"
#include "support/allocator.h"

namespace farfence::faults {
namespace {

// The rest bounds the size of a history when every access is a hit. It takes 1 ms, or RECORDER_REST_MS.
constexpr uint32_t kStepsBetweenRests = 32;
constexpr uint32_t kChildSteps = 200;
constexpr uint32_t kChildStamps = 1U << 31;

thread_local sigjmp_buf* on_bus_error = nullptr;

}  // namespace

void catch_bus_errors() {
  struct sigaction action{};
  action.sa_flags = SA_NODEFER;
  action.sa_handler = [](int number) {
    if (on_bus_error != nullptr) siglongjmp(*std::exchange(on_bus_error, nullptr), 1);
    signal(number, SIG_DFL);
  };
  sigaction(SIGBUS, &action, nullptr);
}

Worker::Worker(const Region& region, Role role, size_t index, size_t workers, uint64_t seed, History history)
    : region_(region),
      role_(role),
      cell_words_(kPageBytes / sizeof(uint64_t) / workers),
      cell_offset_(index * cell_words_),
      salt_(Dice(seed, index).next()),
      dice_(salt_),
      history_(std::move(history)) {
  if (role == Role::starter) write_command();
  if (role != Role::purger && role != Role::splitter && role != Role::mover && role != Role::trimmer &&
      role != Role::sealer && role != Role::discarder)
    return;
  void* address = nullptr;
  FARFENCE_CHECK(allocate(kPatchPages * kPageBytes, &address) == FARFENCE_OK);
  patch_ = static_cast<std::byte*>(address);
}

std::byte* Worker::address_of(uint32_t page) const {
  if (page < region_.pages()) {
    return region_.pieces[page / region_.piece_pages] + page % region_.piece_pages * kPageBytes;
  }
  const uint32_t beyond = page - region_.pages();
  if (patch_ != nullptr) return patch_ + beyond * kPageBytes;
  if (role_ == Role::heaper)
    return &heap_.at(beyond / kMostHeapBlockPages)[beyond % kMostHeapBlockPages * kPageBytes];
  return blocks_.at(beyond / kBlockPages) + beyond % kBlockPages * kBlockStride;
}

std::span<uint64_t> Worker::cell(uint32_t page) const {
  return {reinterpret_cast<uint64_t*>(address_of(page)) + cell_offset_, cell_words_};
}

// A cell starts with its stamp. The rest ties that to the page and the worker. Stamp zero is all zeros.
uint64_t Worker::word(uint32_t page, uint32_t stamp, size_t index) const {
  if (index == 0 || stamp == 0) return stamp;
  return scramble(salt_ ^ (uint64_t{page} << 32 | stamp)) * (2 * index + 1);
}

uint32_t Worker::stamp_in(uint32_t page) const {
  std::span<const uint64_t> words = cell(page);
  std::array<uint64_t, kPageBytes / sizeof(uint64_t)> copy;
  if (page % 3 == 0) {  // The library may have these bytes before their page is mapped.
    copy_out(copy.data(), words.data(), words.size_bytes());
    words = std::span(copy).first(words.size());
  }
  const auto stamp = static_cast<uint32_t>(words[0]);
  for (size_t index = 0; index < words.size(); ++index) {
    if (words[index] != word(page, stamp, index)) return kGarbled;
  }
  return stamp;
}

void Worker::access(uint32_t page, bool write) {
  const Instant began = clock_now();
  sigjmp_buf resume;
  if (sigsetjmp(resume, 0) != 0) return history_.add({.kind = Kind::bus, .page = page, .began = began});
  on_bus_error = &resume;
  std::atomic_signal_fence(std::memory_order_seq_cst);

  const std::span<uint64_t> words = cell(page);
  if (dice_.chance(0.25)) hint(words.data(), write);
  // Changes nothing, but makes the first fault a write fault.
  if (role_ == Role::borrower || (write && dice_.chance(0.5)))
    asm volatile("orq $0, %0" : "+m"(words[0]) : : "memory");
  const uint32_t seen = stamp_in(page);
  const uint32_t left = write ? ++last_stamp_ : seen;
  for (size_t index = 0; write && index < words.size(); ++index) words[index] = word(page, left, index);

  std::atomic_signal_fence(std::memory_order_seq_cst);
  on_bus_error = nullptr;
  history_.add({write ? Kind::write : Kind::read, page, seen, left, began});
}

void Worker::fill() {
  for (uint32_t page = 0; page < region_.pages(); ++page) access(page, true);
}

void Worker::sweep() {
  for (uint32_t page = 0; page < region_.pages(); ++page) access(page, false);
  for (uint32_t block = 0; block < kBlocks; ++block) access_block(block, false);
  for (uint32_t block = 0; block < heap_blocks_; ++block) access_heap_block(block, false);
  for (uint32_t page = 0; patch_ != nullptr && page < kPatchPages; ++page)
    access(region_.pages() + page, false);
}

// Makes each page read-only the moment that it is written, as a compiler does with the code that it makes.
void Worker::seal() {
  std::vector<uint32_t> pages(region_.pages());
  std::iota(pages.begin(), pages.end(), 0);
  std::ranges::sort(pages, {}, [&](uint32_t page) { return scramble(salt_ + page); });
  for (const uint32_t page : pages) {
    access(page, false);
    access(page, true);
    protect({page, 1}, PROT_READ);
  }
}

// Half of the accesses go to a sixteenth of the pages, so that some are written again as they leave.
void Worker::step() {
  const uint32_t pages = region_.pages();
  if (role_ == Role::discarder) return discard_stored_pages();
  if (role_ == Role::locker) return lock_behind_sweeper();
  if (role_ == Role::sweeper) return sweep_on();
  if (patch_ != nullptr) return purge();
  if (role_ == Role::heaper) return change_heap();
  if (role_ == Role::hinter) return access_prefetched();
  if (role_ == Role::scanner) return access(steps_++ % pages, true);
  if (role_ == Role::litterer) {
    const uint64_t step = steps_++;
    const uint64_t place = step * ((2 * step) + 1) % 64;  // Each comes once in 64 steps.
    return access(((step / 64 * 64) + place) % pages, true);
  }
  if (role_ == Role::borrower) return access(dice_.below(pages), dice_.chance(0.02));
  access(dice_.below(dice_.chance(0.5) ? pages : pages / 16), role_ != Role::reader && dice_.chance(0.5));
}

void Worker::work(const std::stop_token& stop) {
  const char* rest_ms = std::getenv("RECORDER_REST_MS");
  const Duration rest = 1ms * (rest_ms != nullptr ? std::stoi(rest_ms) : 1);
  while (!stop.stop_requested()) {
    for (uint32_t steps = 0; steps < kStepsBetweenRests && region_.pages() != 0; ++steps) step();
    if (role_ == Role::allocator) change_a_block();
    if (role_ == Role::mover) move_patch();
    if (role_ == Role::sealer) keep_a_habit();
    if (role_ == Role::holder) read_through_pipe();
    if (role_ == Role::pinner) write_by_pinned_read();
    reap_child(WNOHANG);
    const bool forks =
        role_ == Role::forker || role_ == Role::splitter || role_ == Role::trimmer || role_ == Role::heaper;
    if (forks && !child_) fork_child();
    if (role_ == Role::starter && !child_) start_program();
    std::this_thread::sleep_for(rest);
  }
  reap_child(0);
}

uint32_t Worker::first_page_of_block(uint32_t block) const { return region_.pages() + block * kBlockPages; }

void Worker::access_block(uint32_t block, bool write) {
  if (blocks_.at(block) == nullptr) return;
  for (uint32_t page = 0; page < kBlockPages; ++page) access(first_page_of_block(block) + page, write);
}

void Worker::note_zeroed(uint32_t block) const {
  for (uint32_t page = 0; page < kBlockPages; ++page) {
    history_.add({.kind = Kind::zeroed, .page = first_page_of_block(block) + page});
  }
}

void Worker::change_a_block() {
  const auto block = static_cast<uint32_t>(dice_.below(kBlocks));
  std::byte*& start = blocks_.at(block);
  access_block(block, false);
  if (start == nullptr) {
    Event event{.kind = Kind::allocate};
    void* address = nullptr;
    event.seen = allocate(kBlockBytes, &address);
    history_.add(event);
    if (event.seen == FARFENCE_OK) start = static_cast<std::byte*>(address);
  } else if (dice_.chance(0.5)) {
    discard(start, kBlockBytes);
  } else {
    release(std::exchange(start, nullptr), kBlockBytes);
  }
  note_zeroed(block);
  access_block(block, true);
}

void Worker::protect(PageRange pages, int protection) const {
  FARFENCE_CHECK(mprotect(address_of(pages.first), pages.count * kPageBytes, protection) == 0);
}

void Worker::empty(PageRange pages) const {
  const std::span bytes(address_of(pages.first), pages.count * kPageBytes);
  if (role_ == Role::trimmer) {
    FARFENCE_CHECK(behaviour::purge(bytes) == 0);
  } else {
    discard(bytes.data(), bytes.size());
  }
  for (uint32_t page = pages.first; page < pages.end(); ++page)
    history_.add({.kind = Kind::zeroed, .page = page});
}

// What was just touched is resident, so the process discards it by itself. Often nothing is touched
// afterwards, so that an old version has time to come back.
void Worker::purge() {
  constexpr uint32_t kLongestRun = 4;
  const uint32_t spread = dice_.chance(0.5) ? kPatchPages - kLongestRun : kPatchPages / 16;
  const PageRange run{static_cast<uint32_t>(region_.pages() + dice_.below(spread)),
                      static_cast<uint32_t>(1 + dice_.below(kLongestRun))};
  const auto touch = [&](bool write) {
    for (uint32_t page = run.first; page < run.end(); ++page) access(page, write);
  };
  if (dice_.chance(0.8)) touch(dice_.chance(0.7));
  const bool read_only = dice_.chance(0.2);
  if (read_only) protect(run, PROT_READ);
  if (dice_.chance(0.4)) empty(run);
  if (dice_.chance(0.4)) touch(!read_only && dice_.chance(0.5));
  if (read_only) protect(run, PROT_READ | PROT_WRITE);
}

// Long resident runs are moved and the rest is copied, so both are made to alternate. A moved page that the
// daemon has lost track of would outlast a discard of it alone.
void Worker::move_patch() {
  constexpr uint32_t kLongestRun = 96;
  constexpr size_t kBytes = kPatchPages * kPageBytes;
  std::vector<uint32_t> touched;
  for (uint64_t runs = dice_.below(6); runs != 0; --runs) {
    const auto first = static_cast<uint32_t>(region_.pages() + dice_.below(kPatchPages - kLongestRun));
    for (uint32_t page = first + dice_.below(kLongestRun); page != first; --page) touched.push_back(page);
  }
  Event event{.kind = Kind::allocate};
  void* place = nullptr;
  event.seen = allocate(kBytes, &place);
  history_.add(event);
  if (event.seen != FARFENCE_OK) return;
  if (dice_.chance(0.3)) std::memset(place, 0xff, dice_.below(kBytes / 8));
  for (const uint32_t page : touched) access(page, dice_.chance(0.7));
  if (mremap(patch_, kBytes, kBytes, MREMAP_MAYMOVE | MREMAP_FIXED, place) == place) {
    patch_ = static_cast<std::byte*>(place);
  } else {  // Such a move needs room of its own.
    FARFENCE_CHECK(errno == ENOMEM);
    history_.add({.kind = Kind::allocate, .seen = FARFENCE_ERROR_SYSTEM});
    release(place, kBytes);
  }
  for (const uint32_t page : touched) {
    if (dice_.chance(0.25)) empty({page, 1});
    access(page, true);
  }
}

// Each page is asked for some accesses before its own, and may be written in between.
void Worker::access_prefetched() {
  const uint32_t pages = region_.pages();
  const uint32_t next = dice_.below(dice_.chance(0.5) ? pages : pages / 16);
  std::array<const void*, 2> addresses{cell(next).data(), cell(dice_.below(pages)).data()};
  prefetch(addresses, dice_.chance(0.5));
  access(std::exchange(prefetched_.at(steps_++ % prefetched_.size()), next), dice_.chance(0.5));
}

void Worker::fork_child() {
  Event event{.kind = Kind::fork, .left = ++forks_};
  const pid_t pid = fork();
  if (pid == 0) {
    history_ = history_.of_child(forks_);
    last_stamp_ += kChildStamps;
    dice_ = Dice(salt_, forks_);
    for (uint32_t steps = 0; steps < kChildSteps; ++steps) step();
    finish();
    _exit(0);
  }
  if (pid < 0) event.seen = errno;
  if (pid > 0) child_ = pid;
  history_.add(event);
}

void Worker::reap_child(int options) {
  int status = 0;
  if (!child_ || waitpid(*child_, &status, options) == 0) return;
  history_.add({.kind = Kind::reaped, .seen = static_cast<uint32_t>(status)});
  child_.reset();
}

}  // namespace farfence::faults
