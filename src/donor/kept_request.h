#pragma once

#include <cstring>
#include <memory>

#include "net/listener.h"

namespace farfence::donor {

// A request with its own copy of its message, so that it outlasts the next receive.
class KeptRequest : public net::Request {
 public:
  explicit KeptRequest(const net::Request& request) : Request(request), words_((message.size() + 7) / 8) {
    if (!message.empty()) std::memcpy(words_.data(), message.data(), message.size());
    message = std::as_bytes(std::span(words_)).first(message.size());
  }
  KeptRequest(KeptRequest&&) = default;
  KeptRequest& operator=(KeptRequest&&) = default;

 private:
  std::vector<uint64_t> words_;  // Words, to keep it aligned.
};

}  // namespace farfence::donor
