#pragma once

#include <filesystem>
#include <optional>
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

Fd listen_at(const std::filesystem::path& socket);
std::pair<Fd, Fd> socket_pair();

// One end of a Unix socket.
class Connection {
 public:
  explicit Connection(const std::filesystem::path& socket);
  explicit Connection(Fd connected) : socket_(std::move(connected)) {}

  [[nodiscard]] bool is_open() const { return static_cast<bool>(socket_); }
  // Throws at the first byte that differs from the answer.
  void carry_out(const Exchange& exchange) const;
  // Says whether the answer was the expected one.
  [[nodiscard]] bool attempt(const Exchange& exchange) const;

  void send(std::string_view bytes) const;
  // Without its newline. Nothing once the other end has hung up.
  std::optional<std::string> read_line();

 private:
  Fd socket_;
  std::string received_;  // By read_line, which has given out all before `next_line_`.
  size_t next_line_ = 0;
};

}  // namespace farfence::bench
