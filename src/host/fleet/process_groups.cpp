#include "host/fleet/process_groups.h"

#include <map>
#include <ranges>

#include "host/fleet/fleet_state.h"

namespace farfence::host {
namespace {

// Clones can lie only beside their originals, so they may take a group to so many times its size. One donor
// is the source for all of a group's repair, so any more move away afterwards.
constexpr size_t kGrowthByClones = 4;
constexpr double kMissesOfGroup = 50'000;  // A second. Each of its donors can serve twelve times as many.
constexpr size_t kMostGroupsForMisses = 4;
constexpr Duration kMissesCountedOver = 30s;

DonorList donors_of(const ExtentRecord& extent) {
  DonorList donors;
  for (const CopyRef copy : extent.copies) {
    if (copy.id != 0) donors.push_back(copy.donor);
  }
  std::ranges::sort(donors);
  return donors;
}

size_t holders_among(const Group& group, const DonorList& donors) {
  return std::ranges::count_if(group.holders, [&](const Group::Holder& holder) {
    return std::ranges::count(donors, holder.donor) != 0;
  });
}

}  // namespace

void ProcessGroups::restore(const absl::btree_set<Extent>& extents) {
  std::map<DonorList, std::vector<Extent>> by_donors;
  for (const Extent extent : extents) by_donors[donors_of(record_.extents[extent])].push_back(extent);
  std::vector<std::pair<DonorList, std::vector<Extent>>> largest_first(by_donors.begin(), by_donors.end());
  std::ranges::stable_sort(largest_first, std::greater(),
                           [](const auto& part) { return part.second.size(); });
  by_extent_.reserve(extents.size());

  // It may also have one that is its run's.
  const size_t most_groups =
      std::max(kMostGroupsForMisses, extents.size() / state_.options.group_extents + 2);
  for (const auto& [donors, part] : largest_first) {
    const std::lock_guard lock(state_.mutex);
    const SharedGroup group = group_to_restore_to(donors, part.size(), most_groups);
    for (const Extent extent : part) join(extent, group);
    for (const DonorIndex donor : donors) group->count(donor, static_cast<int>(part.size()));
  }
}

SharedGroup ProcessGroups::group_of_run(const std::predicate<Group> auto& suits) const {
  if (record_.client.run == channel::RunToken{}) return nullptr;
  for (const std::weak_ptr<Group>& known : state_.groups) {
    if (SharedGroup group = known.lock(); group && group->run == record_.client.run && suits(*group))
      return group;
  }
  return nullptr;
}

SharedGroup ProcessGroups::group_to_restore_to(const DonorList& donors, size_t extents, size_t most_groups) {
  for (const Share& share : shares_) {
    if (holders_among(*share.group, donors) != 0 && room_in(*share.group) >= extents) return share.group;
  }
  if (shares_.size() == most_groups) return std::ranges::min_element(shares_, {}, &Share::extents)->group;
  const SharedGroup shared = group_of_run([&](const Group& group) {
    return holders_among(group, donors) >= group.copies &&
           group.extents + extents <= kGrowthByClones * state_.options.group_extents;
  });
  return shared ? shared : new_group();
}

void ProcessGroups::expect(size_t extents) {
  by_extent_.reserve(by_extent_.size() + extents);
  const std::lock_guard lock(state_.mutex);
  choose_groups_for(extents);
}

bool ProcessGroups::founds_a_group() const {
  const std::lock_guard lock(state_.mutex);
  return std::ranges::any_of(filling_, [](const SharedGroup& group) { return group->holders.empty(); }) &&
         state_.keeps_groups_together();
}

// Those in which it has most come first, so that the others empty as a process that has shrunk goes on.
void ProcessGroups::choose_groups_for(size_t extents) {
  filling_.clear();
  size_t room = 0;
  const auto use = [&](const SharedGroup& group) {
    if (!group || room >= extents || room_in(*group) == 0) return;
    filling_.push_back(group);
    room += room_in(*group);
  };
  std::ranges::stable_sort(shares_, std::greater(), &Share::extents);
  for (const Share& share : shares_) use(share.group);
  if (shares_.empty()) use(group_of_run([&](const Group& group) { return room_in(group) >= extents; }));
  while (room < extents) use(new_group());
}

void ProcessGroups::inherit(std::span<const Extent> extents, const ProcessGroups& parent) {
  by_extent_.reserve(parent.by_extent_.size());
  const std::lock_guard lock(state_.mutex);
  for (const Extent extent : extents) inherit(extent, parent);
}

void ProcessGroups::inherit(Extent extent, const ProcessGroups& parent) {
  const Group* origin = parent.by_extent_.at(extent);
  if (const auto own = std::ranges::find(shares_, origin, &Share::origin); own != shares_.end()) {
    join(extent, own->group);
    return;
  }
  const Share& parents =
      *std::ranges::find_if(parent.shares_, [&](const Share& share) { return share.group.get() == origin; });
  const bool fits = origin->extents + parents.extents <= kGrowthByClones * state_.options.group_extents;
  Share& share = join(extent, fits ? parents.group : new_group());
  share.origin = origin;
  share.group->crowds_its_donors |= !fits;
}

size_t ProcessGroups::follow(Extent leader, std::span<const Extent> extents) {
  const std::lock_guard lock(state_.mutex);
  const Group* const leaders = &find_or_join(leader);
  const SharedGroup group =
      std::ranges::find(shares_, leaders, [](const Share& share) { return share.group.get(); })->group;
  extents = extents.first(std::min(extents.size(), room_in(*group)));
  for (const Extent extent : extents) join(extent, group);
  return extents.size();
}

void ProcessGroups::count_copies(std::span<const Extent> extents, DonorIndex donor, int change) {
  const std::lock_guard lock(state_.mutex);
  for (const Extent extent : extents) find_or_join(extent).count(donor, change);
}

void ProcessGroups::close(std::span<const Extent> extents) {
  const std::lock_guard lock(state_.mutex);
  for (const Extent extent : extents) {
    const auto entry = by_extent_.extract(extent);
    if (!entry) continue;
    for (const CopyRef copy : record_.extents[extent].copies) {
      if (copy.id != 0) entry.mapped()->count(copy.donor, -1);
    }
    quit(*entry.mapped());
  }
}

void ProcessGroups::note_misses(uint64_t misses, Instant now) {
  if (now - counted_at_ < kMissesCountedOver) return;
  const double rate = static_cast<double>(misses - std::exchange(misses_, misses)) /
                      to_seconds(now - std::exchange(counted_at_, now));
  const size_t wanted =
      std::min({1 + static_cast<size_t>(rate / kMissesOfGroup), kMostGroupsForMisses, by_extent_.size()});
  if (wanted > shares_.size()) split_into(wanted);
}

void ProcessGroups::split_into(size_t groups) {
  const std::lock_guard lock(state_.mutex);
  if (!state_.keeps_groups_together()) return;
  const auto keys = std::views::keys(by_extent_);
  std::vector<Extent> extents(keys.begin(), keys.end());
  std::ranges::sort(extents);
  for (size_t part = shares_.size(); part < groups; ++part) {
    const SharedGroup added = new_group();
    added->crowds_its_donors = true;
    for (size_t index = part; index < extents.size(); index += groups) {
      const Extent extent = extents[index];
      Group* group = by_extent_.at(extent);
      for (const DonorIndex donor : donors_of(record_.extents[extent])) {
        group->count(donor, -1);
        added->count(donor, +1);
      }
      quit(*group);
      join(extent, added);
    }
  }
}

void ProcessGroups::quit(const Group& group) {
  const auto share =
      std::ranges::find_if(shares_, [&](const Share& own) { return own.group.get() == &group; });
  --share->group->extents;
  if (--share->extents == 0) shares_.erase(share);
}

const Group& ProcessGroups::of(Extent extent) {
  if (const auto found = by_extent_.find(extent); found != by_extent_.end()) return *found->second;
  const std::lock_guard lock(state_.mutex);
  return find_or_join(extent);
}

bool ProcessGroups::has(const Group& group) const {
  return std::ranges::any_of(shares_, [&](const Share& share) { return share.group.get() == &group; });
}

void ProcessGroups::keep_still_until(Instant end) {
  const std::lock_guard lock(state_.mutex);
  for (const Share& share : shares_) share.group->still_until = end;
}

size_t ProcessGroups::room_in(const Group& group) const {
  return std::max(state_.options.group_extents, group.extents) - group.extents;
}

SharedGroup ProcessGroups::new_group() {
  auto group = std::make_shared<Group>(Group{.run = record_.client.run, .copies = record_.copies()});
  state_.groups.push_back(group);
  return group;
}

Group& ProcessGroups::find_or_join(Extent extent) {
  if (const auto found = by_extent_.find(extent); found != by_extent_.end()) return *found->second;
  std::erase_if(filling_, [&](const SharedGroup& group) { return room_in(*group) == 0; });
  if (filling_.empty()) choose_groups_for(1);
  return *join(extent, filling_[turn_++ % filling_.size()]).group;
}

ProcessGroups::Share& ProcessGroups::join(Extent extent, const SharedGroup& group) {
  auto share = std::ranges::find(shares_, group, &Share::group);
  if (share == shares_.end()) share = shares_.insert(share, {group});
  ++share->extents;
  ++group->extents;
  by_extent_[extent] = group.get();
  return *share;
}

}  // namespace farfence::host
