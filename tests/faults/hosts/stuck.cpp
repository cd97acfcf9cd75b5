// stuck FILE: gets stuck with the lock of its address space, once the file's file system is frozen.
//
// Each line of input starts a step. A thread writes to the file's mapping, and waits. Another changes that
// mapping, and waits for the first with the lock. Last, the main thread writes to pages of its heap that it
// has only read since they were fetched. Once all go on, it prints whether its heap is right.
//
// With a second word, a child of fork does all that, and its last step begins at some pages that it has
// inherited. These baits are executable, so they stay resident and dirty. Each is write-protected until the
// daemon tries to evict it.
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cstdio>
#include <semaphore>
#include <thread>

namespace {

constexpr size_t kPage = 4096;
constexpr size_t kPages = 512;
constexpr size_t kInherited = 3072;  // A few would not be write-protected.
constexpr size_t kBetweenBaits = 192;
constexpr size_t kRewritten = 16;

std::binary_semaphore may_write(0);
std::binary_semaphore may_protect(0);

volatile char& scattered(volatile char* heap, size_t turn) { return heap[turn * 389 % kPages * kPage]; }

size_t sum_of(volatile char* heap) {
  size_t sum = 0;
  for (size_t turn = 1; turn <= kPages; ++turn) sum += scattered(heap, turn);
  return sum;
}

}  // namespace

int main(int count, char** words) {
  constexpr int kAccess = PROT_READ | PROT_WRITE;
  void* const file = mmap(nullptr, kPage, kAccess, MAP_SHARED, open(words[1], O_RDWR), 0);
  auto* const heap =
      static_cast<char*>(mmap(nullptr, kPages * kPage, kAccess, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  auto* const inherited = static_cast<volatile char*>(
      mmap(nullptr, kInherited * kPage, kAccess, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  const bool in_a_child = count > 2;
  if (in_a_child) {
    for (size_t page = 0; page < kInherited; page += kBetweenBaits)
      mprotect(const_cast<char*>(inherited) + page * kPage, kPage, kAccess | PROT_EXEC);
    for (size_t page = 0; page < kInherited; ++page) inherited[page * kPage] = 1;
    if (fork() != 0) return wait(nullptr) > 0 ? 0 : 1;
  }
  const std::jthread writer([file] {
    may_write.acquire();
    *static_cast<volatile char*>(file) = 1;
  });
  const std::jthread protector([file] {
    may_protect.acquire();
    mprotect(file, kPage, kAccess | PROT_EXEC);
  });
  for (size_t page = 0; page < kPages; ++page) heap[page * kPage] = 1;
  if (!in_a_child) {  // This sends all changes out, so that no page stays writable.
    mprotect(heap, kPages * kPage, PROT_READ);
    madvise(heap, kPages * kPage, MADV_PAGEOUT);
    mprotect(heap, kPages * kPage, kAccess);
  }
  sum_of(heap);
  sum_of(heap);
  std::puts("ready");
  std::fflush(stdout);

  char line = 0;
  if (read(STDIN_FILENO, &line, 1) == 1) may_write.release();
  if (read(STDIN_FILENO, &line, 1) == 1) may_protect.release();
  if (read(STDIN_FILENO, &line, 1) != 1) return 1;
  for (size_t page = 0; in_a_child && page < kInherited; page += kBetweenBaits) inherited[page * kPage] = 2;
  for (size_t back = 0; back < kRewritten; ++back) {
    volatile char& byte = scattered(heap, kPages - back);
    byte = static_cast<char>(byte + 1);  // The read fetches it again, if it has left meanwhile.
  }
  sum_of(heap);
  std::puts(sum_of(heap) == kPages + kRewritten ? "right" : "wrong");
}
