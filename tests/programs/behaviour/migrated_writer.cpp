// migrated_writer SECONDS
// Counts up in every page, while the kernel migrates the pages and a thread briefly locks some.
#include <linux/mempolicy.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <chrono>
#include <iostream>
#include <thread>

int main(int /*count*/, char** words) {
  using namespace std::chrono_literals;
  using Clock = std::chrono::steady_clock;
  constexpr size_t kBytes = 4 << 20;
  constexpr size_t kPartBytes = kBytes / 4;
  constexpr size_t kPageBytes = 4096;
  auto* const memory = static_cast<uint8_t*>(
      mmap(nullptr, kBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  const std::jthread migrator([&](const std::stop_token& stop) {
    for (; !stop.stop_requested(); std::this_thread::sleep_for(1ms))
      syscall(SYS_mbind, memory, kBytes, MPOL_LOCAL, nullptr, 0, MPOL_MF_MOVE);
  });
  const std::jthread locker([&](const std::stop_token& stop) {
    for (size_t turn = 0; !stop.stop_requested(); std::this_thread::sleep_for(1ms)) {
      const uint8_t* const part = memory + (turn++ * kPartBytes % kBytes);
      if (mlock2(part, kPartBytes, MLOCK_ONFAULT) == 0) munlock(part, kPartBytes);
    }
  });
  const auto end = Clock::now() + std::chrono::seconds(std::stoi(words[1]));
  for (uint8_t pass = 0; Clock::now() < end; ++pass) {
    for (size_t at = 0; at < kBytes; at += kPageBytes) {
      if (memory[at]++ != pass) return 1;
    }
  }
  std::cout << "ok\n";
}
