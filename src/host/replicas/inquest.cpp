#include "host/replicas/inquest.h"

#include <algorithm>

#include "host/fleet/host_copies.h"

namespace farfence::host {

void Inquest::doubt(Extent extent) {
  if (!doubts_.contains(extent)) doubts_[extent].request = fleet_.copies.mark_request();
  census_for(extent);
}

// Zero unless there is a doubt, and its census is complete.
uint64_t Inquest::census_for(Extent extent) {
  const auto found = doubts_.find(extent);
  if (found == doubts_.end()) return 0;
  Doubt& doubt = found->second;
  const uint64_t census = fleet_.copies.take_census(map_.first_ticket(), doubt.request);
  if (std::exchange(doubt.census, census) != census) doubt.denials.clear();
  return census;
}

Copies Inquest::yet_to_deny(Extent extent, wire::CopyId target) const {
  Copies holders = map_.read_order(extent);
  std::ranges::copy(map_.spares(extent), std::back_inserter(holders));
  const auto doubt = doubts_.find(extent);
  if (doubt == doubts_.end()) return holders;
  const auto has_denied = [&](const Copy& holder) {
    return std::ranges::any_of(doubt->second.denials, [&](const Denial& denial) {
      return denial.by == holder.ref && denial.target == target &&
             denial.setbacks == map_.setbacks(extent, target);
    });
  };
  holders.erase(std::ranges::remove_if(holders, has_denied).begin(), holders.end());
  return holders;
}

Inquest::Question Inquest::question_for(Extent extent, const Copy& target, uint64_t turn) {
  Question question{.target = target.ref,
                    .setbacks = map_.setbacks(extent, target.id()),
                    .census = census_for(extent),
                    .last_version = fleet_.next_version()};
  Copies& sources = question.sources;
  std::ranges::copy_if(yet_to_deny(extent, target.id()), std::back_inserter(sources), [&](const Copy& copy) {
    return copy.ref != target.ref && map_.view()[copy.donor()].up();
  });
  if (sources.size() > wire::kMaxSources) {
    std::ranges::shuffle(sources, std::minstd_rand(turn + 1));
    sources.resize(wire::kMaxSources);
  }
  // A copy that leaves fills its successor. Otherwise both that remain would rest on one donor's word.
  const auto staying = std::ranges::stable_partition(sources, [&](const Copy& copy) {
    const DonorView& donor = map_.view()[copy.donor()];
    return copy.complete && !donor.ailing() && (donor.draining || copy.id() == map_.agenda().leaving(extent));
  });
  question.hands_on = staying.begin() != sources.begin();
  return question;
}

void Inquest::note_denial(Extent extent, const Question& question, const ExtentVersions& lacking) {
  doubt(extent);
  Doubt& doubt = doubts_.at(extent);
  PageSet pages;
  for (uint32_t offset = 0; offset < kExtentPages; ++offset) pages[offset] = lacking[offset] != 0;
  std::erase_if(doubt.denials, [&](const Denial& old) {
    return old.target == question.target.id &&
           ((pages & ~old.pages).any() || std::ranges::max(lacking) > old.last_version);
  });
  if (question.census == 0 || question.census != doubt.census) return;
  const auto note = [&](CopyRef by) {
    std::erase_if(doubt.denials,
                  [&](const Denial& old) { return old.by == by && old.target == question.target.id; });
    doubt.denials.push_back({by, question.target.id, question.setbacks, pages, question.last_version});
  };
  note(question.target);
  for (const Copy& source : question.sources) note(source.ref);
}

bool Inquest::proves_loss(Extent extent, wire::CopyId target) {
  // A copy whose grant is unanswered is neither a stray nor a source, but donors can have filled it.
  return census_for(extent) != 0 && yet_to_deny(extent, target).empty() &&
         std::ranges::all_of(map_.copies(extent), &Copy::granted);
}

}  // namespace farfence::host
