#pragma once

#include "net/listener.h"

namespace farfence::donor {

// Sends replies, each being `head` followed by `payload`.
class Responder {
 public:
  virtual ~Responder() = default;
  virtual void reply(const net::ReturnPath& path, Bytes head, Bytes payload) = 0;
};

}  // namespace farfence::donor
