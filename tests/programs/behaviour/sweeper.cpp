// A multi-threaded program that fills its heap and then obeys commands, one to a line, answering each:
//   sweep        every thread checks and rewrites its share, half in order and half scattered
//   purge        every thread empties and refills a mapping of its own, one call to a page, and moves it
//   fork         a child checks everything; answers "ok" or the error's name
//   spawn        a child sweeps until this process ends
//   grow MIB     allocates in each way there is; answers "ok" or the error's name for each
//   leave        the main thread exits, and another checks everything
// Usage: sweeper MIB. It prints "ready" when the heap is full, and exits with 1 at the first wrong byte.
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <iostream>
#include <thread>
#include <vector>

#include "support/memory.h"

namespace behaviour {
namespace {

constexpr size_t kThreads = 4;

std::vector<Bytes> shares;
Version version = 1;

void require(Bytes bytes, Version expected = version) {
  const std::string wrong = mismatch(bytes, expected);
  if (wrong.empty()) return;
  std::cout << "WRONG: " << wrong << '\n';
  _exit(1);
}

void check_all() {
  for (const Bytes share : shares) require(share);
}

void sweep_share(Bytes share, size_t stride) {
  for (size_t i = 0; i < page_count(share); ++i) {
    const Bytes page = pages(share, i * stride % page_count(share));
    require(page);
    fill(page, version + 1);
  }
}

void sweep() {
  constexpr size_t kPrime = 1'000'003;
  std::vector<std::jthread> threads;
  threads.reserve(kThreads);
  for (size_t i = 0; i < kThreads; ++i) threads.emplace_back(sweep_share, shares[i], i % 2 == 0 ? 1 : kPrime);
  threads.clear();
  ++version;
}

void purge_block() {
  constexpr size_t kBatch = 32;
  const Bytes block = map_filled(kMiB, 1);
  protect(block, PROT_READ);  // Leaves the donors an old version, which must never come back.
  protect(block, kReadWrite);
  require(block, 1);
  for (size_t first = 0; first < page_count(block); first += kBatch) {
    const Bytes batch = pages(block, first, kBatch);
    for (size_t i = 0; i < kBatch; ++i) advise(pages(batch, i), MADV_DONTNEED);
    require(batch, kZeros);
    fill(batch, 2);
  }
  void* moved = mremap(block.data(), kMiB, kMiB, MREMAP_MAYMOVE | MREMAP_DONTUNMAP, nullptr);
  require(block, kZeros);
  std::memcpy(block.data(), moved, kMiB);
  require(block, 2);
  advise(bytes_at(moved, kMiB), MADV_DONTNEED);
  require(bytes_at(moved, kMiB), kZeros);
  unmap(bytes_at(moved, kMiB));
  unmap(block);
}

void purge() {
  std::vector<std::jthread> threads(kThreads);
  for (std::jthread& thread : threads) thread = std::jthread(purge_block);
}

std::string outcome(bool succeeded) { return succeeded ? "ok" : strerrorname_np(errno); }

std::string fork_and_check() {
  const pid_t child = fork();
  if (child == 0) {
    check_all();
    _exit(0);
  }
  if (child < 0) return outcome(false);
  int status = 0;
  must(waitpid(child, &status, 0));
  return status == 0 ? "ok" : "child failed";
}

void spawn() {
  if (must(fork()) != 0) return;
  must(prctl(PR_SET_PDEATHSIG, SIGKILL));
  while (true) sweep();
}

std::string grow(size_t size) {
  void* volatile block = malloc(size);
  std::string outcomes = outcome(block != nullptr);
  outcomes += " " + outcome(mmap(nullptr, size, kReadWrite, kAnonymous, -1, 0) != MAP_FAILED);
  outcomes += " " + outcome(mprotect(map(size, PROT_NONE).data(), size, kReadWrite) == 0);
  outcomes += " " + outcome(mremap(map(kPage).data(), kPage, size, MREMAP_MAYMOVE) != MAP_FAILED);
  return outcomes;
}

std::string obey(const std::string& command) {
  if (command == "fork") return fork_and_check();
  if (command.starts_with("grow ")) return grow(std::stoul(command.substr(5)) * kMiB);
  if (command == "leave") {
    std::thread(check_all).detach();
    pthread_exit(nullptr);
  }
  if (command == "spawn") {
    spawn();
  } else if (command == "sweep") {
    sweep();
  } else if (command == "purge") {
    purge();
  } else {
    return "unknown command";
  }
  return "ok";
}

}  // namespace
}  // namespace behaviour

int main(int argc, char** argv) {
  using namespace behaviour;
  if (argc != 2) return 2;
  std::cout << std::unitbuf;
  const size_t size = std::stoul(argv[1]) * kMiB / kThreads;
  for (size_t i = 0; i < kThreads; ++i) fill(shares.emplace_back(bytes_at(malloc(size), size)), version);
  std::cout << "ready" << '\n';
  for (std::string command; std::getline(std::cin, command);) std::cout << obey(command) << '\n';
  check_all();
}
