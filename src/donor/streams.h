#pragma once

#include <map>

#include "net/listener.h"
#include "wire/codec.h"
#include "wire/pages.h"

namespace farfence::donor {

// One thread's *streams*: long reads that are to be answered in evenly spaced replies. It cuts each into
// plain reads, and hands those out as they fall due. They are then served like any other. All but the last
// end with the Pace, for their replies to echo.
class Streams {
 public:
  // False unless it is a well-formed stream, and there is room for it.
  bool add(const net::Request& request, Instant now);
  // The next read, if it is due. Its message is valid until the next call.
  std::optional<net::Request> take(Instant now);
  [[nodiscard]] Instant next_due() const { return by_due_.empty() ? kNever : by_due_.begin()->first; }

 private:
  struct Stream {
    net::Request request;
    wire::Header header;
    wire::Read read;
    std::vector<wire::PageItem> items;
    size_t pages_per_reply = 0;
    Duration gap{};
    Instant planned_at{};  // The next reply.
    size_t taken = 0;
  };

  std::multimap<Instant, Stream> by_due_;
  wire::Writer read_;
};

}  // namespace farfence::donor
