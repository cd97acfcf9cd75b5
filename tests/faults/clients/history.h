// What one thread did, and what it saw. history.py reads these files.
#pragma once

#include <fcntl.h>
#include <unistd.h>

#include <cstdint>
#include <string>
#include <string_view>

#include "base/fd.h"
#include "base/result.h"
#include "base/time.h"

namespace farfence::faults {

enum class Kind : uint32_t {
  read,      // Saw `seen`.
  write,     // Saw `seen`, and left `left`.
  zeroed,    // The page was allocated or discarded.
  bus,       // The access raised SIGBUS.
  allocate,  // `seen` is a farfence_error, or zero.
  fork,      // `seen` is an errno, or zero. The child's history is this one's name, then "." and `left`.
  reaped,    // `seen` is the child's wait status.
  finished,
};

// Stands for contents that no write of this thread to this page could have left.
inline constexpr uint32_t kGarbled = UINT32_MAX;

struct Event {
  Kind kind;
  uint32_t page = 0;
  uint32_t seen = 0;
  uint32_t left = 0;
  Instant began = clock_now();
  Instant ended{};
};

// Unbuffered, so that the history of a thread that is stuck or killed is complete.
class History {
 public:
  explicit History(std::string name)
      : name_(std::move(name)),
        file_(open((name_ + ".history").c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0644)) {}

  [[nodiscard]] const std::string& name() const { return name_; }
  [[nodiscard]] History of_child(uint32_t number) const {
    return History(fmt::format("{}.{}", name_, number));
  }

  void add(Event event) const {
    event.ended = clock_now();
    FARFENCE_CHECK(write(file_.get(), &event, sizeof event) == sizeof event);
  }

 private:
  std::string name_;
  Fd file_;
};

}  // namespace farfence::faults
