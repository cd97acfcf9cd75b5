#pragma once

#include <vector>

#include "wire/codec.h"
#include "wire/messages.h"

namespace farfence::host {

// Requests that are composed under a lock, and sent once it is released.
class Outgoing {
 public:
  explicit Outgoing(uint64_t incarnation) : incarnation_(incarnation) {}

  // Starts a request, for the caller to complete. `payload` must stay valid until the flush.
  wire::Writer& add(Address to, Traffic traffic, wire::Header header, Bytes payload = {}) {
    if (used_ == requests_.size()) requests_.emplace_back();
    Request& request = requests_[used_++];
    request.to = to;
    request.traffic = traffic;
    request.payload = payload;
    header.stamp = incarnation_;
    return request.head.clear().put(header);
  }

  void flush(Sender& sender) {
    for (const Request& request : std::span(requests_).first(used_)) {
      sender.send(request.to, request.traffic, request.head.bytes(), request.payload);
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
  std::vector<Request> requests_;
  size_t used_ = 0;
};

}  // namespace farfence::host
