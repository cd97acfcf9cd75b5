#pragma once

#include "model/donor_node.h"
#include "model/paging.h"

namespace farfence::scale {

struct WorldOptions {
  uint64_t seed = 0;
  uint32_t hosts = 300;
  uint32_t processes = 48;  // On each host, as are the scans and the faults.
  uint32_t reading_scans = 2;
  uint32_t rewriting_scans = 1;
  uint32_t writing_scans = 0;
  double writes_per_second = 0;  // Of scattered pages, by all its processes together.
  double faults_per_second = 27'000;
  bool skewed = false;  // The fleet's processes share the faults by Zipf's law.
  uint32_t donors = 40;
  uint32_t racks = UINT32_MAX;                   // The donors go to these in turn.
  uint64_t stored_bytes = uint64_t{1536} << 30;  // On each donor: at most 3/4 of what it lends.
  net::LinkInjection link{.latency = 3us, .bits_per_second = 25'000'000'000};
  bool uneven = false;      // Processes' sizes are log-normal, up to the 7.5 groups that 120 GiB are.
  double three_copies = 0;  // The share of the processes that keep so many.
  uint32_t deaths = 1;
  uint32_t earlier_deaths = 0;
  host::FleetOptions fleet;
  Duration settling{};  // For rebalancing, before the load begins.
  Duration warm_up = 300ms;
  Haste haste;
  // What each node has of the processors. Zero is no limit.
  double donors_cores = 0;
  double hosts_cores = 0;
  bool paced = true;
  bool told = true;  // Nodes have their links' rate as a ceiling.
};

inline constexpr Duration kStartUp = 2s;  // Over which hosts start, and then processes.

// A fleet whose processes have committed and written all their memory.
class World {
 public:
  explicit World(const WorldOptions& options, Duration hosts_start_over = kStartUp);

  // Gives each node that part of its usual processor time. Of the donors, only the first `most`.
  void ration_cores(double of_donors, double of_hosts, size_t most = SIZE_MAX, double stolen = 0);
  void start_paging();
  void run_for(Duration time) { network.timeline.run_for(time); }
  DonorNode& add_donor();
  // The last that lives outside the first rack.
  DonorNode& next_victim();
  // Notes the extents that then lack a copy.
  void kill(DonorNode& donor);
  // Whether each of those has so many full copies on live donors again, or all that it wants, and its host
  // knows so.
  bool repaired(size_t copies = kMostCopies);
  // Once every host calls it down.
  void forget(const DonorNode& dead);
  // Until this is called, a new copy is filled in no time.
  void grant_empty_copies();

  // Each of the live donors' loads over their mean, in ascending order.
  [[nodiscard]] std::vector<double> loads() const;
  [[nodiscard]] uint64_t copies_made() const;  // By repairs and moves.
  [[nodiscard]] uint64_t copies_granted() const;
  // Of all pairs of a host and a live donor.
  [[nodiscard]] uint64_t donors_shunned() const;
  // Asks the donors' stores about every extent.
  [[nodiscard]] uint64_t extents_short_of_copies();

  Network network;
  Paging paging;
  std::deque<DonorNode> donors;
  std::deque<HostNode> hosts;

 private:
  struct Place {
    HostNode* host;
    Process* process;
    Extent extent;
  };

  void start_processes();
  [[nodiscard]] bool has_copies(const Place& place, size_t most = kMostCopies) const;
  void for_each_extent(const std::function<void(const Place&)>& visit);

  WorldOptions options_;
  std::map<Address, DonorNode*> donor_at_;
  std::deque<Scan> scans_;
  std::deque<Faults> faults_;
  std::array<std::vector<Place>, kMostCopies + 1>
      harmed_;  // By the number of copies that they fall short of.
};

}  // namespace farfence::scale
