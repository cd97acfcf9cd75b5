#include "bench/stores/store.h"

#include <unistd.h>

#include "bench/harness/pace.h"
#include "bench/must.h"

namespace farfence::bench {

void Store::start(const Command& command, const Exchange& greeting) {
  server_.emplace(command, STDERR_FILENO, STDOUT_FILENO, Session::own);
  await("the store to start", [&] {
    if (const auto ending = server_->wait(0s)) give_up("the store {}", ending->empty() ? "ended" : *ending);
    const Connection connection = connect();
    return connection.is_open() && connection.attempt(greeting);
  });
}

}  // namespace farfence::bench
