// An unmodified program that shares the cache with others. It answers each line of its input with a number.
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <chrono>
#include <cstring>
#include <iostream>
#include <random>
#include <sstream>
#include <thread>

namespace {

constexpr size_t kPageBytes = 4096;
constexpr size_t kPagesPerMiB = 256;
constexpr int kAnonymous = MAP_PRIVATE | MAP_ANONYMOUS;

class Heap {
 public:
  void fill(size_t mib, int flags, int more_protection = 0) {
    pages_ = mib * kPagesPerMiB;
    base_ = checked(mmap(nullptr, bytes(), PROT_READ | PROT_WRITE, flags, -1, 0));
    if (more_protection != 0 && protect(PROT_READ | PROT_WRITE | more_protection) != 0) std::abort();
    sweep(/*writing=*/true);
  }
  void sweep(bool writing) {
    for (size_t page = 0; page < pages_; ++page) touch(page, writing);
  }
  void rewrite_newest_first() {
    for (size_t page = pages_; page-- > 0;) touch(page, /*writing=*/true);
  }
  // Writes every sixteenth page, if it is mapped.
  void scatter(size_t count) {
    for (size_t page = 0; page < pages_ && count != 0; page += 16) {
      if (!is_mapped(page)) continue;
      touch(page, /*writing=*/true);
      --count;
    }
  }
  void touch_any(std::minstd_rand& random) { touch(random() % pages_, /*writing=*/false); }
  void write_any(std::minstd_rand& random, size_t mib) {
    touch(random() % (mib * kPagesPerMiB), /*writing=*/true);
  }
  // Pages that it makes unwritable are also written back.
  int protect(int protection) {
    return mprotect(base_, bytes(), protection) != 0 ? -1 : madvise(base_, bytes(), MADV_PAGEOUT);
  }
  int set_locked(bool locked) { return locked ? mlock(base_, bytes()) : munlock(base_, bytes()); }
  void move() {
    void* const place = checked(mmap(nullptr, bytes(), PROT_NONE, kAnonymous, -1, 0));
    base_ = checked(mremap(base_, bytes(), bytes(), MREMAP_MAYMOVE | MREMAP_FIXED, place));
  }
  void shrink(size_t mib) {
    const size_t kept = mib * kPagesPerMiB;
    if (munmap(base_ + kept * kPageBytes, (pages_ - kept) * kPageBytes) != 0) std::abort();
    pages_ = kept;
  }
  // Writes every page and makes it read-only, again and again.
  void start_sealing() {
    sealer_ = std::jthread([this](const std::stop_token& stop) {
      while (!stop.stop_requested()) {
        if (protect(PROT_READ | PROT_WRITE) != 0) std::abort();
        sweep(/*writing=*/true);
        if (protect(PROT_READ) != 0) std::abort();
      }
    });
  }
  void stop_sealing() { sealer_ = {}; }
  // One page at a time. Returns whether all then read as zeros.
  bool discard() {
    for (char* page = base_; page < base_ + bytes(); page += kPageBytes) {
      if (madvise(page, kPageBytes, MADV_DONTNEED) != 0) std::abort();
      if (*reinterpret_cast<volatile size_t*>(page) != 0) return false;
    }
    return true;
  }
  // The first page that is not mapped.
  size_t read_absent_page() {
    size_t page = 0;
    while (is_mapped(page)) ++page;
    touch(page, /*writing=*/false);
    return page;
  }

 private:
  static char* checked(void* address) {
    if (address == MAP_FAILED) std::abort();
    return static_cast<char*>(address);
  }
  [[nodiscard]] size_t bytes() const { return pages_ * kPageBytes; }
  [[nodiscard]] bool is_mapped(size_t page) const {
    unsigned char mapped = 0;
    return mincore(base_ + page * kPageBytes, 1, &mapped) == 0 && mapped != 0;
  }
  void touch(size_t page, bool writing) {
    auto& word = *reinterpret_cast<volatile size_t*>(base_ + page * kPageBytes);
    if (writing) word = page + 1;
    if (writing) (&word)[1] = (&word)[1] + 1;  // An unchanged page would not be written back.
    if (word != page + 1) std::abort();
  }

  char* base_ = nullptr;
  size_t pages_ = 0;
  std::jthread sealer_;
};

void repeat(auto step) {
  std::thread([step]() mutable {
    for (;;) step();
  }).detach();
}

// The child lives for so many milliseconds.
long start_child(Heap& heap, bool writes, long lifetime) {
  while (waitpid(-1, nullptr, WNOHANG) > 0) continue;
  if (const pid_t child = fork(); child != 0) return child;
  if (writes) heap.rewrite_newest_first();
  std::this_thread::sleep_for(std::chrono::milliseconds(lifetime));
  _exit(0);
}

// After so many milliseconds the child rewrites every page, checks them, and ends.
long start_late_writer(Heap& heap, long delay) {
  if (const pid_t child = fork(); child != 0) return child;
  std::this_thread::sleep_for(std::chrono::milliseconds(delay));
  heap.rewrite_newest_first();
  heap.sweep(/*writing=*/false);
  _exit(0);
}

// Sixteen threads of the child write at random to the first so many MiB.
long start_updater(Heap& heap, size_t mib) {
  if (const pid_t child = fork(); child != 0) return child;
  for (unsigned seed = 1; seed <= 16; ++seed)
    repeat([&heap, mib, random = std::minstd_rand(seed)]() mutable { heap.write_any(random, mib); });
  for (;;) pause();
}

// Waits for every child, and returns how many failed.
long reap() {
  long failures = 0;
  for (int status = 0; wait(&status) > 0;) failures += status != 0 ? 1 : 0;
  return failures;
}

// Returns once the child has filled memory of its own, and read it at random. It then sleeps.
long start_worker(size_t mib) {
  std::array<int, 2> done{};
  if (pipe(done.data()) != 0) std::abort();
  const pid_t child = fork();
  if (child == 0) {
    Heap own;
    own.fill(mib, kAnonymous);
    std::minstd_rand random(getpid());
    for (size_t touch = 0; touch < 2 * mib * kPagesPerMiB; ++touch) own.touch_any(random);
    close(done[1]);
    for (;;) pause();
  }
  close(done[1]);
  char none = 0;
  if (read(done[0], &none, 1) != 0) std::abort();
  close(done[0]);
  return child;
}

// Returns the child's wait status.
long discard_in_child(Heap& heap) {
  const pid_t child = fork();
  if (child == 0) _exit(heap.discard() ? 0 : 1);
  int status = -1;
  waitpid(child, &status, 0);
  return status;
}

// As for one of 50 requests a second.
void use_buffer(size_t bytes) {
  void* const buffer = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, kAnonymous, -1, 0);
  std::memset(buffer, 1, bytes);
  munmap(buffer, bytes);
  usleep(20'000);
}

// The child takes the orders from now on.
long hand_over(bool parent_stays) {
  if (fork() == 0) return getpid();
  if (parent_stays) wait(nullptr);
  _exit(0);
}

long obey(Heap& heap, const std::string& line) {
  std::string order;
  long number = 0;
  std::istringstream(line) >> order >> number;
  if (order == "fill" || order == "fill-local") {
    heap.fill(number, order == "fill" ? kAnonymous : MAP_SHARED | MAP_ANONYMOUS);
  } else if (order == "fill-pinned") {
    heap.fill(number, kAnonymous, PROT_EXEC);
  } else if (order == "serve") {
    repeat([&heap, random = std::minstd_rand(getpid())]() mutable {
      for (int touch = 0; touch < 16; ++touch) heap.touch_any(random);
      usleep(500);
    });
  } else if (order == "requests") {
    repeat([number] { use_buffer(static_cast<size_t>(number) << 10); });
  } else if (order == "scan" || order == "rewrite") {
    repeat([&heap, writing = order == "rewrite"] { heap.sweep(writing); });
  } else if (order == "check" || order == "write") {
    heap.sweep(order == "write");
  } else if (order == "scatter") {
    heap.scatter(number);
  } else if (order == "shrink") {
    heap.shrink(number);
  } else if (order == "fork-late-writer") {
    return start_late_writer(heap, number);
  } else if (order == "fork-updater") {
    return start_updater(heap, number);
  } else if (order == "reap") {
    return reap();
  } else if (order == "miss") {
    return static_cast<long>(heap.read_absent_page());
  } else if (order == "protect") {
    return heap.protect(static_cast<int>(number));
  } else if (order == "lock" || order == "unlock") {
    return heap.set_locked(order == "lock");
  } else if (order == "start-sealing") {
    heap.start_sealing();
  } else if (order == "stop-sealing") {
    heap.stop_sealing();
  } else if (order == "fork-discarder") {
    return discard_in_child(heap);
  } else if (order == "move") {
    heap.move();
  } else if (order == "fork-sleeper" || order == "fork-writer") {
    return start_child(heap, order == "fork-writer", number);
  } else if (order == "fork-worker") {
    return start_worker(number);
  } else if (order == "detach" || order == "delegate") {
    return hand_over(order == "delegate");
  } else if (order == "shell") {
    return std::system(line.substr(order.size()).c_str());
  } else if (order == "pid") {
    return getpid();
  } else {
    std::abort();
  }
  return 0;
}

}  // namespace

int main() {
  Heap heap;
  for (std::string line; std::getline(std::cin, line);) std::cout << obey(heap, line) << '\n' << std::flush;
  _exit(0);
}
