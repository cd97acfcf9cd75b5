#pragma once

#include <sys/socket.h>

#include <span>
#include <vector>

#include "base/fd.h"
#include "channel/attach.h"

namespace farfence::host {

// A caller's socket, which carries whole messages with descriptors. No call blocks.
class Connection {
 public:
  explicit Connection(Fd socket);

  [[nodiscard]] int socket() const { return socket_.get(); }
  [[nodiscard]] int pid() const { return peer_.pid; }
  [[nodiscard]] uint32_t user() const { return peer_.uid; }

  // Returns whether a message had come, and was of that size.
  template <typename Message>
  bool receive(Message& message, std::vector<Fd>& descriptors) const {
    return receive_bytes(std::as_writable_bytes(std::span(&message, 1)), descriptors);
  }
  void answer(channel::Answer message, const std::vector<int>& descriptors = {}) const;
  void refuse(channel::Refusal refusal, std::string_view reason) const;

 private:
  bool receive_bytes(std::span<std::byte> message, std::vector<Fd>& descriptors) const;

  Fd socket_;
  ucred peer_{};
};

}  // namespace farfence::host
