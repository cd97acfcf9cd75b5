#pragma once

#include <atomic>

#include "base/time.h"

namespace farfence::donor {

// How long some threads' work would have kept them all busy.
class Saturation {
 public:
  // One thread's part. It seldom touches what they share.
  class Tally {
   public:
    Tally(Saturation& all, size_t most_threads)
        : all_(all), most_threads_(static_cast<int64_t>(most_threads)) {}

    void add(Duration work) {
      if ((untold_ += work) < 1ms) return;
      all_.total_ += untold_.count() / most_threads_;
      untold_ = {};
    }

   private:
    Saturation& all_;
    int64_t most_threads_;
    Duration untold_{};
  };

  [[nodiscard]] double seconds() const { return to_seconds(Duration(total_)); }

 private:
  std::atomic<Duration::rep> total_ = 0;
};

}  // namespace farfence::donor
