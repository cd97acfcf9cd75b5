#pragma once

#include "bench/harness/process.h"
#include "bench/stores/connection.h"

namespace farfence::bench {

// A child that answers on a Unix socket, in a folder of its own.
class Server {
 public:
  Server(const Server&) = delete;
  Server& operator=(const Server&) = delete;
  virtual ~Server() = default;

  [[nodiscard]] pid_t pid() const { return process_->pid(); }
  [[nodiscard]] Connection connect() const { return Connection(socket()); }

  // Whether it can write a snapshot from a child process. If so, `save` starts one, and says whether it was
  // done in time.
  [[nodiscard]] virtual bool can_save() const { return false; }
  virtual bool save(Duration /*patience*/) { return false; }
  // Returns once it has collected the garbage of its whole heap, if it has a collector.
  virtual void collect() const {}

 protected:
  Server() = default;

  [[nodiscard]] const std::filesystem::path& folder() const { return folder_.path(); }
  [[nodiscard]] std::string socket() const { return folder() / "socket"; }
  // Returns once the server gives the answer to `greeting`.
  void start(const Command& command, const Exchange& greeting);

 private:
  ScratchFolder folder_;
  std::optional<Process> process_;
};

}  // namespace farfence::bench
