#pragma once

#include <vector>

#include "wire/codec.h"
#include "wire/messages.h"

namespace farfence::host {

// Many processes share a socket. So the top of a request's id, which the reply echoes, says who asks.
inline constexpr int kOwnIdBits = 40;
inline constexpr uint32_t kLastAsker = (1U << (64 - kOwnIdBits)) - 1;

constexpr uint64_t own_part_of(uint64_t id) { return id % (uint64_t{1} << kOwnIdBits); }

// Zero if the reply is malformed.
inline uint32_t asker_of(Bytes reply) { return wire::header_of(reply).id >> kOwnIdBits; }

// Requests that are composed under a lock, and sent once it is released.
class Outgoing {
 public:
  explicit Outgoing(uint64_t incarnation) : incarnation_(incarnation) {}

  void set_asker(uint32_t asker) { asker_ = asker; }

  // Starts a request, for the caller to complete. `payload` must stay valid until the flush.
  wire::Writer& add(Address to, Traffic traffic, wire::Header header, Bytes payload = {}) {
    if (used_ == requests_.size()) requests_.emplace_back();
    Request& request = requests_[used_++];
    request.to = to;
    request.traffic = traffic;
    request.payload = payload;
    header.stamp = incarnation_;
    header.id |= asker_ << kOwnIdBits;
    return request.head.put(header);
  }

  void flush(Sender& sender) {
    for (Request& request : std::span(requests_).first(used_)) {
      sender.send(request.to, request.traffic, request.head.bytes(), request.payload);
      request.head.clear();
    }
    used_ = 0;
  }

 private:
  struct Request {
    Address to;
    Traffic traffic{};
    wire::Writer head;
    Bytes payload;
  };

  uint64_t incarnation_;
  uint64_t asker_ = 0;
  std::vector<Request> requests_;
  size_t used_ = 0;
};

}  // namespace farfence::host
