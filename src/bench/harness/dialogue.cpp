#include "bench/harness/dialogue.h"

#include "bench/must.h"

namespace farfence::bench {

Dialogue::Dialogue(const Command& command, std::pair<Fd, Fd> ends)
    : process_(Command{"sh", "-c", R"(exec "$@" >&0)", "sh"} + command, ends.first.get(), STDIN_FILENO),
      connection_(std::move(ends.second)) {}

std::string Dialogue::answer() {
  std::optional<std::string> line = connection_.read_line();
  if (!line) give_up("a program gave no answer, and {}", process_.wait(1s).value_or("hung up"));
  return *std::move(line);
}

}  // namespace farfence::bench
