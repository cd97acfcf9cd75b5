#pragma once

#include "bench/harness/process.h"
#include "bench/stores/connection.h"

namespace farfence::bench {

// A child that answers on its standard output what it is asked on its standard input.
class Dialogue {
 public:
  explicit Dialogue(const Command& command) : Dialogue(command, socket_pair()) {}

  [[nodiscard]] pid_t pid() const { return process_.pid(); }
  [[nodiscard]] const Connection& connection() const { return connection_; }

  void tell(std::string_view line) const { connection_.send(std::string(line) + '\n'); }
  // Its next line. Throws if it has ended.
  std::string answer();
  std::string ask(std::string_view line) {
    tell(line);
    return answer();
  }

 private:
  Dialogue(const Command& command, std::pair<Fd, Fd> ends);

  Process process_;
  Connection connection_;
};

}  // namespace farfence::bench
