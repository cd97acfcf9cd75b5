// The threads that run a Donor on real sockets:
//   - one for handshakes, heartbeats and commands, which thus never queue behind pages;
//   - readers for the reads that services wait for, and others for those of batch runs;
//   - one for the bulk socket, joined by more until they have emptied it;
//   - the copier's, for writes to clones;
//   - the one that calls `run`, for syncs, heartbeats and upkeep. If pulled pages arrive faster than it can
//     store them, more join it for a while.
#pragma once

#include <condition_variable>
#include <thread>

#include "admin/server.h"
#include "donor/copier.h"
#include "donor/readers.h"

namespace farfence::donor {

class Server {
 public:
  // Starts serving requests.
  Server(Donor& donor, net::Listener& listener, bool polls, const net::ClusterKeys& cluster_keys,
         const std::filesystem::path& operators_file);
  ~Server();

  // Returns when `stop_fd` is readable.
  Result<> run(net::Caller& caller, int stop_fd);

 private:
  static constexpr size_t kMaxBulkThreads = 8;
  static constexpr size_t kMaxPullers = 4;

  struct BulkThread {
    bool wanted = false;  // Under summons_mutex_.
    std::condition_variable summoned;
    std::jthread thread;
  };

  // Returns the request's kind.
  wire::Kind dispatch(net::ListenerPort& port, const net::Request& request, Traffic traffic, Instant now);
  void serve_control();
  void serve_bulk(size_t index);
  void summon(size_t index);
  void pull(size_t index, net::CallerPort& caller, int stop_fd);

  Donor& donor_;
  net::Listener& listener_;
  const std::unique_ptr<net::ListenerPort> bulk_watch_ = listener_.open_port(Traffic::bulk);  // Never read.
  const bool polls_;
  admin::Server admin_;
  std::array<Event, kMaxPullers> work_to_pull_;
  Crowding crowding_;
  Event stopped_;
  Event readers_changed_;
  std::atomic<bool> stopping_ = false;
  std::mutex summons_mutex_;
  const size_t bulk_limit_;
  Copier copier_;
  std::array<BulkThread, kMaxBulkThreads> bulk_;
  Readers urgent_;
  Readers batch_;
  std::jthread control_;
};

}  // namespace farfence::donor
