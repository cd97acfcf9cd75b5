#pragma once

#include <algorithm>
#include <map>
#include <utility>

#include "host/state/records.h"
#include "wire/messages.h"

namespace farfence::host {

// Whether a donor that this host cannot learn of may hold its pages.
//
// Donors know of each other only while they run. If every one has started since the host last had the whole
// list, a donor may have joined, taken the last copies and stopped, with nobody left to tell. No clock can
// rule that out, since a paused machine's stop with it. So the list must come from a *witness*: a donor that
// has been in touch without a break since the host had the list from another witness, or had nothing to lose.
// A donor that notices a break, such as a pause or a cut, reports it as a new start.
class BlindSpell {
 public:
  explicit BlindSpell(HostRecord& record) : record_(record) {}

  [[nodiscard]] bool lasts() const {
    return has_newcomers() &&
           std::ranges::none_of(std::span(record_.donors).first(record_.donor_count),
                                [](const DonorRecord& donor) { return !donor.gone && donor.witness != 0; });
  }

  [[nodiscard]] bool is_witness(DonorIndex donor) const { return record_.donors[donor].witness != 0; }

  // Whether that donor's list would make witnesses of others.
  [[nodiscard]] bool wants_list_of(DonorIndex donor) const { return is_witness(donor) && has_newcomers(); }

  void on_new_copy(Instant now) {
    if (has_nothing_to_lose()) record_.informed_at = std::max(now, Instant(1ns));
  }

  // `last_request` is the host's, to any donor.
  void on_answer(DonorIndex donor, const wire::DonorInfo& info, uint64_t last_request, Instant now) {
    const uint64_t life = life_of(info);
    std::atomic<uint64_t>& witness = record_.donors[donor].witness;
    if (has_nothing_to_lose()) witness = life;
    if (witness == life || newcomers_[donor].life == life) return;
    witness = 0;
    newcomers_[donor] = {life, last_request};
    doubted_at_ = now;
  }

  // That donor has given its whole list, in answer to that request.
  void on_list(DonorIndex donor, uint64_t request) {
    if (is_witness(donor)) admit_those_heard_before(request);
  }

  // That donor is down while a witness is heard, so the fault is not this host's. It may notice no break
  // itself, if others are cut off with it.
  void on_absence(DonorIndex donor) { record_.donors[donor].witness = 0; }

  // Once every extent has two copies, no other holder matters. Partitions need a while to notice that one has
  // not, and a pause gives them none.
  void on_tick(bool all_safe, Instant now) {
    const bool paused = now - std::exchange(ticked_at_, now) >= kLeastPause;
    if (!all_safe || paused) doubted_at_ = now;
    if (now - doubted_at_ >= kTimeToNotice) end();
  }

  void end() { admit_those_heard_before(UINT64_MAX); }

  // Another donor has this index from now on.
  void reset(DonorIndex donor) {
    record_.donors[donor].witness = 0;
    newcomers_.erase(donor);
  }

 private:
  static constexpr Duration kLeastPause = 8s;
  static constexpr Duration kTimeToNotice = 10s;

  struct Newcomer {
    uint64_t life = 0;
    uint64_t last_request = 0;  // When it was first heard.
  };

  // Tells one start of a donor from another. The instant serves only as a name. Never zero.
  static uint64_t life_of(const wire::DonorInfo& info) {
    return scramble(info.identity + (info.clock - info.uptime).time_since_epoch().count()) | 1;
  }

  [[nodiscard]] bool has_nothing_to_lose() const { return record_.informed_at.load() == Instant(); }
  [[nodiscard]] bool has_newcomers() const {
    return std::ranges::any_of(newcomers_,
                               [&](const auto& entry) { return !record_.donors[entry.first].gone; });
  }

  void admit_those_heard_before(uint64_t request) {
    std::erase_if(newcomers_, [&](const auto& entry) {
      if (entry.second.last_request >= request) return false;
      record_.donors[entry.first].witness = entry.second.life;
      return true;
    });
  }

  HostRecord& record_;
  std::map<DonorIndex, Newcomer> newcomers_;  // Heard, but no witnesses yet.
  Instant ticked_at_{};
  Instant doubted_at_{};
};

}  // namespace farfence::host
