#include "bench/stores/server.h"

#include <unistd.h>

#include "bench/harness/pace.h"
#include "bench/must.h"

namespace farfence::bench {

void Server::start(const Command& command, const Exchange& greeting) {
  process_.emplace(command, STDERR_FILENO, STDOUT_FILENO, Session::own);
  await("the server to start", [&] {
    if (const auto ending = process_->wait(0s)) give_up("the server {}", ending->empty() ? "ended" : *ending);
    const Connection connection = connect();
    return connection.is_open() && connection.attempt(greeting);
  });
}

}  // namespace farfence::bench
