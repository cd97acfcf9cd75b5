// The daemons' side of the operators' protocol.
#pragma once

#include <filesystem>
#include <functional>
#include <future>
#include <list>
#include <mutex>
#include <set>
#include <thread>

#include "admin/change_order.h"
#include "admin/reading.h"
#include "base/fd.h"
#include "net/listener.h"

namespace farfence::admin {

// Is given an object whose "command" is a string. It runs on a thread of its own, several at once, and may
// block for seconds. It fails by returning admin::error(text); a missing or mistyped argument may just throw.
using Handler = std::function<Json(const Json& request)>;

// For a daemon that serves a listener itself. Safe for any thread. Destruction waits for running handlers.
class Server {
 public:
  // The file is read for each command, so a change to it needs no restart. See operators.h.
  Server(Handler handler, net::ClusterKeys cluster_keys, const std::filesystem::path& operators_file);

  // Takes a whole request of kind admin, header included. Never waits for the handler.
  void answer(net::ListenerPort& port, const net::Request& request);

 private:
  struct Job {
    CallerId caller{};
    uint64_t id = 0;
    std::shared_future<std::string> reply;
  };

  const Job* find_or_start(const CallerId& caller, uint64_t id, const std::string& text);
  [[nodiscard]] std::string run(const CallerId& caller, uint64_t id, const std::string& text);
  [[nodiscard]] Json obey(const CallerId& caller, uint64_t id, const Json& request);
  [[nodiscard]] Json describe_keys();

  Handler handler_;
  net::ClusterKeys cluster_keys_;
  Reading<void> reread_cluster_keys_;
  Reading<std::set<std::string>> read_operators_;
  ChangeOrder changes_;
  std::mutex mutex_;
  std::list<Job> jobs_;  // Least recently asked for first.
};

// A listener and a thread that serve nothing but operators, until destroyed.
class Service {
 public:
  static Result<std::unique_ptr<Service>> start(const net::Listener::Options& options,
                                                const std::filesystem::path& operators_file, Handler handler);

  [[nodiscard]] Address address() const { return listener_->address(); }

 private:
  Service(std::unique_ptr<net::Listener> listener, Fd stopped, net::ClusterKeys cluster_keys,
          const std::filesystem::path& operators_file, Handler handler);
  void serve(const std::stop_token& stop);

  std::unique_ptr<net::Listener> listener_;
  Fd stopped_;
  Server server_;
  std::jthread thread_;
};

}  // namespace farfence::admin
