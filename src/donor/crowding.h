#pragma once

#include <fcntl.h>

#include <array>
#include <atomic>
#include <cstdlib>
#include <utility>

#include "base/fd.h"
#include "base/time.h"

namespace farfence::donor {

// Whether the threads that store and pull pages are being kept from the cores. A reader that spins cannot
// tell, since Linux does not let lighter threads take the core that it offers. Safe for any thread.
class Crowding {
 public:
  [[nodiscard]] bool at(Instant now) const { return now < until_.load(std::memory_order_relaxed); }

  void note_service(Instant now) {
    constexpr Duration kLasts = 20ms;
    if (!has_services(now + kLasts / 2)) services_until_ = now + kLasts;
  }
  [[nodiscard]] bool has_services(Instant now) const {
    return now < services_until_.load(std::memory_order_relaxed);
  }

  // Such a thread makes one, and calls `look` as it works.
  class Watch {
   public:
    explicit Watch(Crowding& crowding) : crowding_(crowding) {}

    void look(Instant now) {
      constexpr Duration kWindow = 50ms;
      constexpr Duration kLasts = 500ms;
      if (now - looked_at_ < kWindow) return;
      const Duration before = std::exchange(waited_, time_waited_for_a_core());
      if (3 * (waited_ - before) > now - std::exchange(looked_at_, now)) crowding_.until_ = now + kLasts;
    }

   private:
    [[nodiscard]] Duration time_waited_for_a_core() const {
      std::array<char, 80> text{};
      if (pread(schedstat_.get(), text.data(), text.size() - 1, 0) <= 0) return {};
      char* second = nullptr;
      std::ignore = std::strtoll(text.data(), &second, 10);
      return Duration(std::strtoll(second, nullptr, 10));
    }

    Crowding& crowding_;
    const Fd schedstat_{open("/proc/thread-self/schedstat", O_RDONLY | O_CLOEXEC)};
    Instant looked_at_ = clock_now();
    Duration waited_ = time_waited_for_a_core();
  };

 private:
  std::atomic<Instant> until_{};
  std::atomic<Instant> services_until_{};
};

}  // namespace farfence::donor
