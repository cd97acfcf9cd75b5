// A made-up fleet on loopback. Its nodes give statuses of the real ones' form and size, and do nothing else.
#pragma once

#include <mutex>

#include "admin/brief.h"
#include "admin/server.h"
#include "base/geometry.h"
#include "net/address.h"

namespace farfence::cli {

class TestNodes {
 public:
  using Json = admin::Json;

  TestNodes(const net::ClusterKeys& keys, size_t hosts, size_t donors, size_t processes)
      : hosts_(hosts), donors_(donors), processes_(processes), nodes_(hosts + donors) {
    for (size_t index = 0; index < nodes_.size(); ++index) {
      Node& node = nodes_[index];
      const auto answer = [this, index](const Json& request) { return status_for(index, request); };
      node.service =
          admin::Service::start({.cluster_keys = keys, .address = {net::kLoopbackIp, 0}}, "/dev/null", answer)
              .value();
      node.address = node.service->address();
      node.name = index < hosts ? fmt::format("host{}", index) : fmt::format("donor{}", index - hosts);
      node.identity = fmt::format("{:016x}", scramble(index + 1));
    }
  }
  ~TestNodes() {
    for (Node& node : nodes_) node.service.reset();
  }

  [[nodiscard]] Address address_of_host(size_t host) const { return nodes_[host].address; }
  [[nodiscard]] Address address_of_donor(size_t donor) const { return nodes_[hosts_ + donor].address; }
  [[nodiscard]] bool runs(Address address) const {
    return std::ranges::find(nodes_, address, &Node::address)->service != nullptr;
  }
  void stop_host(size_t host) { nodes_[host].service.reset(); }
  void stop_donor(size_t donor) { nodes_[hosts_ + donor].service.reset(); }

  // Alters each whole status. Set it before any is asked for.
  std::function<void(Json& status)> change = [](Json&) {};
  std::atomic<size_t> bytes_sent = 0;

 private:
  struct Node {
    std::unique_ptr<admin::Service> service;
    Address address;
    std::string name;
    std::string identity;
    std::mutex mutex;
    std::map<Json, std::pair<Json, size_t>> replies;
  };

  // Real nodes have cores of their own. These keep their replies, and a donor only adds the rows asked for.
  Json status_for(size_t index, Json request) {
    const auto buckets = request.value("hosts", std::set<unsigned>());
    if (!is_large() || !request.contains("brief") || buckets.empty()) return kept_status_for(index, request);
    request["hosts"] = Json::array();
    Json reply = kept_status_for(index, request);
    for (size_t host = 0; host < hosts_; ++host) {
      if (!buckets.contains(admin::bucket_of_host(nodes_[host].identity))) continue;
      bytes_sent += reply["hosts"].emplace_back(row_at_donor(host)).dump().size();
    }
    return reply;
  }

  [[nodiscard]] bool is_large() const { return hosts_ > 1000; }

  Json kept_status_for(size_t index, const Json& request) {
    Node& node = nodes_[index];
    const std::lock_guard lock(node.mutex);
    auto& [reply, bytes] = node.replies[request];
    if (reply.is_null()) {
      // Thousands at once would keep the others from answering at all.
      const std::lock_guard turn(making_[index % making_.size()]);
      reply = index < hosts_ ? host_status() : donor_status(index);
      reply.update({{"name", node.name}, {"identity", node.identity}, {"release", kRelease}, {"pid", index}});
      change(reply);
      reply = (index < hosts_ ? admin::abridge_host_status : admin::abridge_donor_status)(reply, request);
      bytes = reply.dump().size();
    }
    bytes_sent += bytes;
    return reply;
  }

  [[nodiscard]] Json row_of(size_t index, Json more) const {
    more["name"] = nodes_[index].name;
    more["address"] = net::to_string(nodes_[index].address);
    more["identity"] = nodes_[index].identity;
    return more;
  }

  [[nodiscard]] Json member(size_t index) const {
    return row_of(index, {{"role", index < hosts_ ? "host" : "donor"}, {"forgotten", false}, {"version", 0}});
  }

  static Json numbers(std::initializer_list<const char*> keys, const Json& value) {
    Json object;
    for (const char* key : keys) object[key] = value;
    return object;
  }

  static Json process(size_t index) {
    Json row = numbers({"misses", "faults", "write_protect_faults", "pages_read", "pages_ahead_used",
                        "pages_ahead_wasted", "pages_written", "reserved_bytes", "quota_bytes",
                        "resident_bytes", "committed_bytes", "written_bytes"},
                       123'456'789 + index);
    row.update(
        numbers({"single_copy_bytes", "missing_third_bytes", "lost_bytes", "longest_wait_seconds"}, 0));
    row.update({{"name", fmt::format("run{}", index)},
                {"class", index % 4 == 0 ? "batch" : "latency"},
                {"library_release", kRelease},
                {"pid", 1000 + index},
                {"waits_for", nullptr},
                {"miss_counts", std::vector<int>(kMissBounds + 1, 54'321)},
                {"stall_seconds", 12.15625},
                {"wait_seconds", numbers({"miss", "new_page", "first_write", "frame", "call"}, 2.015625)}});
    return row;
  }

  [[nodiscard]] Json host_status() const {
    Json status = numbers({"single_copy_bytes", "three_copy_bytes", "missing_third_bytes", "unchecked_bytes",
                           "lost_bytes", "lost_bytes_total", "repaired_bytes_total"},
                          0);
    status.update(numbers({"partitions", "ended", "donors", "members", "run_names"}, Json::array()));
    status.update(
        {{"role", "host"},
         {"cache_bytes", 64ULL << 30},
         {"committed_bytes", donors_ * kExtentBytes},
         {"refusals", numbers({"capacity", "replicas", "limit", "reservation", "host", "exec"}, 0)},
         {"service_wait_seconds", numbers({"core", "frame", "link", "donor", "worker"}, 1.234567)},
         {"saturated_seconds", numbers({"urgent", "urgent-batch", "bulk", "link", "cores"}, 1.234567)}});
    for (size_t bound = 1; bound <= kMissBounds; ++bound)
      status["miss_bounds_seconds"].push_back(1e-5 * bound);
    for (size_t index = 0; index < processes_; ++index) {
      status["partitions"].push_back(process(index));
      status["run_names"].push_back(status["partitions"].back().at("name"));
    }
    for (size_t donor = hosts_; donor < nodes_.size(); ++donor) {
      status["members"].push_back(member(donor));
      status["donors"].push_back(row_of(donor, {{"state", nodes_[donor].service ? "up" : "down"},
                                                {"draining", false},
                                                {"ailment", nullptr},
                                                {"copies", 2},
                                                {"sole_copies", 0},
                                                {"round_trip_seconds", 0.000123456},
                                                {"drops_large_packets", false},
                                                {"age_seconds", 0}}));
    }
    return status;
  }

  [[nodiscard]] Json row_at_donor(size_t other) const {
    Json row = row_of(other, {{"seconds_since_heard", nodes_[other].service ? 1.234567 : 100}});
    if (other < hosts_) {
      row.update({{"ended", false}, {"copies", 2}, {"committed_bytes", 2 * kExtentBytes}});
      row.update(numbers({"reserved_bytes", "reserved_three_copy_bytes"}, 0));
    } else {
      row.update(numbers({"draining", "has_moved"}, false));
    }
    return row;
  }

  [[nodiscard]] Json donor_status(size_t self) const {
    Json status{{"role", "donor"},
                {"state", "up"},
                {"uptime_seconds", 1000},
                {"failure_domain", fmt::format("rack{}", self % 10)},
                {"capacity_bytes", 20 * hosts_ * kExtentBytes},
                {"committed_bytes", 2 * hosts_ * kExtentBytes}};
    for (size_t other = 0; other < nodes_.size(); ++other) {
      if (other == self) continue;
      status["members"].push_back(member(other));
      status[other < hosts_ ? "hosts" : "donors"].push_back(row_at_donor(other));
    }
    return status;
  }

  static constexpr size_t kMissBounds = 16;

  size_t hosts_;
  size_t donors_;
  size_t processes_;
  std::array<std::mutex, 4> making_;
  std::vector<Node> nodes_;
};

}  // namespace farfence::cli
