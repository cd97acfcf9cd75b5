#pragma once

#include <map>

#include "host/fleet/wants.h"
#include "host/replicas/extent_map.h"

namespace farfence::host {

// Extents of one process for whose next copy no donor has room. The fleet asks for it on their behalf.
class Unplaced {
 public:
  Unplaced(const ExtentMap& map, Wants& wants) : map_(map), wants_(wants) {}
  Unplaced(const Unplaced&) = delete;
  ~Unplaced() { clear(); }

  [[nodiscard]] size_t size() const { return lacks_.size(); }

  void insert(Extent extent, wire::Need need, const Copies& partners) {
    Lack lack{need, domains_of(partners)};
    if (const auto known = lacks_.find(extent); known != lacks_.end() && known->second == lack) return;
    wants_.count(lack, +1);
    erase(extent);
    lacks_[extent] = std::move(lack);
  }
  void erase(Extent extent) {
    if (const auto known = lacks_.extract(extent)) wants_.count(known.mapped(), -1);
  }
  // What it wanted beside other partners is no longer of use.
  void note_partners(Extent extent, const Copies& partners) {
    const auto known = lacks_.find(extent);
    if (known != lacks_.end() && known->second.other_domains != domains_of(partners)) erase(extent);
  }
  void clear() {
    while (!lacks_.empty()) erase(lacks_.begin()->first);
  }

 private:
  [[nodiscard]] std::set<uint32_t> domains_of(const Copies& copies) const {
    std::set<uint32_t> domains;
    for (const Copy& copy : copies) domains.insert(map_.view()[copy.donor()].domain);
    return domains;
  }

  const ExtentMap& map_;
  Wants& wants_;
  std::map<Extent, Lack> lacks_;
};

}  // namespace farfence::host
