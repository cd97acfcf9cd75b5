// A correct program whose wrong path reads memory that must not be read: misleading KIND.
// It prints a line once that is so, and goes on until its input ends.
#include <fcntl.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <linux/userfaultfd.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <functional>
#include <map>
#include <thread>
#include <vector>

#include "support/inline_call.h"
#include "support/memory.h"

namespace behaviour {
namespace {

constexpr size_t kTableWords = 4 << 20;
constexpr size_t kBaitPages = 16;
constexpr size_t kBaitBytes = kBaitPages * kPage;
constexpr uint64_t kEveryWord = 1;

const uint64_t* table = nullptr;
std::atomic<const std::byte*> present_bait;
std::atomic<bool> is_filter_due;

// A look does not know an absent word, and so guesses at the branch.
[[gnu::noipa]] uint64_t gather(uint64_t wanted, const volatile std::byte* bait, uint64_t dice) {
  volatile uint64_t sum = 0;  // So that each look needs the stack.
  for (int turn = 0; turn < 500; ++turn) {
    dice = (dice * 6364136223846793005) + 1442695040888963407;
    if (table[(dice >> 33) % kTableWords] == wanted)
      sum = sum + 1 + static_cast<uint64_t>(bait[(dice >> 20) % kBaitBytes]);
  }
  return sum;
}

bool has_input_ended() {
  pollfd input{.fd = STDIN_FILENO, .events = POLLIN};
  return poll(&input, 1, 0) > 0;
}

void install_filter(std::vector<sock_filter> rules) {
  const sock_fprog filter{static_cast<uint16_t>(rules.size()), rules.data()};
  must(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0));
  must(prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter));
}

void forbid_the_kernels_copies() {
  install_filter({BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
                  BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_process_vm_readv, 0, 1),
                  BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_KILL_PROCESS),
                  BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)});
  puts("filtered");
  fflush(stdout);
}

// The branch goes both ways, but to the bait only by a guess.
void mislead() {
  static const std::array<std::byte, kBaitBytes> harmless{};
  for (uint64_t round = gettid() * 1'000'000L; !has_input_ended(); round += 2) {
    if (is_filter_due.exchange(false)) forbid_the_kernels_copies();
    if (gather(kEveryWord, harmless.data(), round) != 500 || gather(0, present_bait, round + 1) != 0) abort();
  }
}

Bytes filled(Bytes bytes) {
  fill(bytes, 1);
  return bytes;
}

// For long enough that a look may be reading it.
void offer(Bytes bait) {
  fill(bait, 1);
  usleep(2000);
}

Bytes local_bait() { return map(kBaitBytes, kReadWrite, MAP_STACK); }
Bytes far_bait() { return map_filled(kBaitBytes, 1); }

void map_file_over(Bytes place, int file) {
  must(reinterpret_cast<long>(mmap(place.data(), place.size(), PROT_READ, MAP_SHARED | MAP_FIXED, file, 0)));
}

int empty_file() { return static_cast<int>(must(memfd_create("bait", 0))); }

struct Trap {
  Bytes bait;
  std::function<void(Bytes)> meddle;  // Again and again, beside the looks.
};

// A second thread that looks at the same time would need more.
Trap no_more_executable_memory() {
  install_filter({BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
                  BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_mmap, 0, 3),
                  BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, args[2])),
                  BPF_JUMP(BPF_JMP | BPF_JSET | BPF_K, PROT_EXEC, 0, 1),
                  BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_KILL_PROCESS),
                  BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)});
  return {far_bait()};
}

// Nobody answers its faults.
Trap another_userfaultfds_range() {
  const Bytes bait = local_bait();
  const auto faults = static_cast<int>(must(syscall(SYS_userfaultfd, 0)));
  uffdio_api api{.api = UFFD_API};
  uffdio_register range{.range = {reinterpret_cast<uintptr_t>(bait.data()), bait.size()},
                        .mode = UFFDIO_REGISTER_MODE_MISSING};
  must(ioctl(faults, UFFDIO_API, &api));
  must(ioctl(faults, UFFDIO_REGISTER, &range));
  return {bait};
}

Trap untouched_file() {
  const Bytes bait = local_bait();
  const int file = empty_file();
  must(ftruncate(file, kBaitBytes));
  map_file_over(bait, file);
  return {bait, [](Bytes pages) {
            if (resident_pages(pages) != 0) abort();
          }};
}

Trap file_being_truncated() {
  const Bytes bait = local_bait();
  const int file = empty_file();
  map_file_over(bait, file);
  return {bait, [=](Bytes pages) {
            must(ftruncate(file, kBaitBytes));
            advise(pages, MADV_POPULATE_READ);
            must(ftruncate(file, 0));
          }};
}

// farfence fills pages beyond the end of a thread's heap, which glibc has not yet opened.
void grow_a_threads_heap(Bytes /*bait*/) {
  static int turns_left = 1000;
  usleep(5000);
  if (turns_left-- > 0) {
    std::thread([] {
      for (int page = 0; page < 32; ++page) present_bait = filled(bytes_at(malloc(kPage), kPage)).data();
    }).join();
  }
}

void protect_unseen(Bytes bait) {
  for (const int protection : {kReadWrite, PROT_NONE}) {
    must(inline_call(SYS_mprotect, bait.data(), bait.size(), protection));
    if (protection != PROT_NONE) offer(bait);
  }
}

void put_empty_file_over(Bytes bait) {
  static const int file = empty_file();
  map_over(bait);
  offer(bait);
  map_file_over(bait, file);
}

void unmap_again(Bytes bait) {
  map_over(bait);
  offer(bait);
  unmap(bait);
}

void move_away(Bytes bait) {
  static const Bytes elsewhere = far_bait();
  map_over(bait);
  offer(bait);
  must(reinterpret_cast<long>(
      mremap(bait.data(), bait.size(), bait.size(), MREMAP_MAYMOVE | MREMAP_FIXED, elsewhere.data())));
}

// The child has none of the threads that were looking, and must not wait for them.
void fork_and_unmap(Bytes bait) {
  if (must(fork()) == 0) {
    unmap(bait);
    _exit(gather(0, bait.data(), getpid()) == 0 ? 0 : 1);
  }
  if (int status = 0; wait(&status) < 0 || status != 0) abort();
  usleep(20'000);
}

const std::map<std::string, std::function<Trap()>> kTraps{
    {"another_userfaultfd", another_userfaultfds_range},
    {"no_executable_memory", no_more_executable_memory},
    {"untouched_file", untouched_file},
    {"truncated_file", file_being_truncated},
    {"end_of_heap", [] { return Trap{far_bait(), grow_a_threads_heap}; }},
    {"none", [] { return Trap{far_bait()}; }},
    {"local_protected", [] { return Trap{local_bait(), protect_unseen}; }},
    {"far_protected", [] { return Trap{far_bait(), protect_unseen}; }},
    {"far_replaced", [] { return Trap{far_bait(), put_empty_file_over}; }},
    {"far_unmapped", [] { return Trap{far_bait(), unmap_again}; }},
    {"far_moved", [] { return Trap{far_bait(), move_away}; }},
    {"forking", [] { return Trap{far_bait(), fork_and_unmap}; }},
};

}  // namespace
}  // namespace behaviour

int main(int /*count*/, char** arguments) {
  using namespace behaviour;
  const std::span words(reinterpret_cast<uint64_t*>(map(kTableWords * sizeof(uint64_t)).data()), kTableWords);
  std::ranges::fill(words, kEveryWord);
  table = words.data();
  const Trap trap = kTraps.at(arguments[1])();
  present_bait = trap.bait.data();
  signal(SIGUSR1, [](int) { is_filter_due = true; });
  const std::array threads{std::jthread(mislead), std::jthread(mislead)};
  puts("misleading");
  fflush(stdout);
  while (trap.meddle && !has_input_ended()) trap.meddle(trap.bait);
}
