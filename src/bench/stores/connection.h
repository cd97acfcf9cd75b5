#pragma once

#include <filesystem>
#include <string>

#include "base/fd.h"

namespace farfence::bench {

// Some requests, and the one right answer to them. Knowing that to the byte, a client needs no parser.
struct Exchange {
  std::string request;
  std::string answer;

  void clear() {
    request.clear();
    answer.clear();
  }
};

// To a server, over a Unix socket.
class Connection {
 public:
  explicit Connection(const std::filesystem::path& socket);
  explicit Connection(Fd connected) : socket_(std::move(connected)) {}

  [[nodiscard]] bool is_open() const { return static_cast<bool>(socket_); }
  // Throws at the first byte that differs from the answer.
  void carry_out(const Exchange& exchange) const;
  // Says whether the answer was the expected one.
  [[nodiscard]] bool attempt(const Exchange& exchange) const;

 private:
  Fd socket_;
};

}  // namespace farfence::bench
