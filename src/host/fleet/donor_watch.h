#pragma once

#include <absl/functional/function_ref.h>

#include <bit>
#include <deque>

#include "host/fleet/absences.h"
#include "host/fleet/fleet_state.h"
#include "host/fleet/lull.h"
#include "host/fleet/trials.h"
#include "host/link/read_times.h"
#include "host/link/second_reads.h"

namespace farfence::host {

// Keeps each donor's health in the view, by heartbeats, trials and farewells. It watches closely only the
// donors that hold the host's copies, or that somebody waits to hear. docs/architecture.md, "Staying calm".
class DonorWatch final : private Trials::Surroundings {
 public:
  // Traffic finds a failure at once. Heartbeats need only find one that nothing is waiting on.
  static constexpr Duration kRestWithCopies = 2s;
  static constexpr Duration kRestWithout = 6s;

  explicit DonorWatch(FleetState& state);

  // These take no lock. Fleet describes them.
  void suspect(DonorIndex donor);
  void note_late(DonorIndex donor);
  void note_slow(DonorIndex donor, Instant now);
  void note_overdue(DonorIndex donor) {
    trials_.note_overdue(donor);
    note_late(donor);
  }
  void note_unanswered(DonorIndex donor, Sendings& sendings) {
    trials_.note_unanswered(donor, sendings);
    note_overdue(donor);
  }
  void note_work(DonorIndex donor) {
    trials_.note_work(donor);
    note_reply(donor);
  }
  void note_page(DonorIndex donor, bool was_needed) {
    second_reads_.on_answer(donor, was_needed);
    note_reply(donor);
    if (signals_[donor].slow_since.load(std::memory_order_relaxed) != kNever)
      signals_[donor].slow_since = kNever;
  }
  ReadTimes& read_times(DonorIndex donor) { return signals_[donor].read_times; }
  [[nodiscard]] bool may_read_again(DonorIndex donor, Repeat repeat, Instant now) {
    return second_reads_.take(donor, repeat, now);
  }
  [[nodiscard]] bool suspected(DonorIndex donor) const {
    return signals_[donor].suspicion != Suspicion::none;
  }
  [[nodiscard]] int reluctance_to_read(DonorIndex donor) const {
    const auto distance = static_cast<uint64_t>(round_trip(donor) / kDistant);
    return 2 * static_cast<int>(std::bit_width(distance)) + int{suspected(donor)};
  }
  [[nodiscard]] double part_to_shed(DonorIndex donor, DonorIndex other) const;
  [[nodiscard]] Duration round_trip(DonorIndex donor) const { return signals_[donor].round_trip; }
  [[nodiscard]] Duration least_round_trip(DonorIndex donor) const { return signals_[donor].least_round_trip; }

  // It has served a forged page, so all this host's copies there are to be read back.
  void note_forgery(DonorIndex donor);
  void ask_for_news(DonorIndex donor);

  // The rest is for the fleet's parts, under its lock.

  // Another donor has this index from now on. It may be one past the last.
  void reset(DonorIndex donor);
  Restarts& restarts_of(DonorIndex donor) { return trials_.restarts_of(donor); }
  // Returns when to call again for that donor.
  Instant tick(DonorIndex index, bool has_copies, Instant now,
               absl::FunctionRef<void(uint64_t request)> send_heartbeat);
  // False for an answer that is older than one already taken.
  [[nodiscard]] bool take_answer(DonorIndex donor, uint64_t request, bool has_copies, Instant now);
  // For an answer that was taken, and is from the store that this entry stands for.
  void on_heartbeat(DonorIndex index, const wire::DonorInfo& info, uint64_t generation, Instant now);
  void on_trial(DonorIndex donor, const wire::Header& header, wire::Reader reader, Instant now);
  void on_farewell(DonorIndex donor, wire::Reader reader, Instant now);
  void on_refusal(DonorIndex donor, wire::Status status);

  Pulse& pulse_of(DonorIndex donor) override { return donors_[donor].pulse; }
  [[nodiscard]] Instant last_heard(DonorIndex donor) const { return donors_[donor].pulse.confirmed_at(); }
  // No donor is both up and doing work.
  [[nodiscard]] bool cut_off() const { return trials_.cut_off(); }
  void note_if_cut_off(Instant now);
  void find_usual_delay(Instant now);

 private:
  static constexpr Duration kDistant = 5ms;  // A round trip that only a long queue explains.

  enum class Suspicion : uint8_t { none, late, odd };

  struct Donor {
    Pulse pulse;
    Lull lull;
    std::optional<DonorIndex> witness;  // Of that lull.
    bool has_stopped = false;           // So writes go around it, though it is not yet silent.
    Absences absences;
    Instant expected_until;
    Instant rest_ends{};          // Its next heartbeat is then under no limit.
    Instant late_since = kNever;  // While it is suspected of that, and no heartbeat could be spared.
    bool has_copies = false;
    bool refuses = false;  // This host, by its last answer.
  };
  struct Signals {
    std::atomic<Suspicion> suspicion = Suspicion::none;
    std::atomic<bool> replied = false;  // To a read or write, since it was last suspected or asked.
    std::atomic<uint32_t> read_load = 0;
    std::atomic<Duration> round_trip{};
    std::atomic<Duration> least_round_trip{};
    std::atomic<Instant> slow_since = kNever;  // It has answered no read since one was slow then.
    alignas(64) ReadTimes read_times;
    alignas(64) std::atomic<uint64_t> answers = 0;
  };

  void note_reply(DonorIndex donor) {
    signals_[donor].answers.fetch_add(1, std::memory_order_relaxed);
    if (!signals_[donor].replied.load(std::memory_order_relaxed)) signals_[donor].replied = true;
  }
  // These return when a heartbeat may be sent. If that is now, it has been counted against its limit.
  Instant turn_of_heartbeat(DonorIndex index, Instant now);
  Instant turn_after_late_reply(DonorIndex index, Instant now);
  Instant turn_of_repeat(DonorIndex index, Instant now);
  [[nodiscard]] Instant end_of_rest(bool has_copies, Instant now);
  Instant judge_lull(DonorIndex index, Instant now);
  std::optional<DonorIndex> call_witness(DonorIndex index, Instant now);
  void set_stopped(DonorIndex index, bool has_stopped);
  void judge_silence(DonorIndex index, Instant now);

  [[nodiscard]] bool is_watched(DonorIndex donor) const override {
    return donors_[donor].has_copies || donors_[donor].pulse.is_wanted();
  }
  [[nodiscard]] Duration usual_delay() const override { return usual_delay_; }
  [[nodiscard]] std::string_view name_of(DonorIndex donor) const override { return state_.name_of(donor); }
  void update(DonorIndex donor, const DonorView& view) override { state_.update(donor, view); }
  [[nodiscard]] bool all_extents_safe() const override {
    return state_.single_extents == 0 && state_.thirds.missing == 0 && state_.unchecked_extents == 0;
  }
  uint64_t next_request() override { return ++state_.last_request; }
  void wake() override { state_.wake(); }

  FleetState& state_;
  std::vector<Signals> signals_{kMaxDonors};
  std::deque<Donor> donors_;
  Trials trials_{*this, state_.view, state_.outgoing, state_.random};
  SendLimit checks_;  // Heartbeats that tell whether a donor lives, if work rests on that.
  SendLimit spares_;  // The others that are sent because it is late.
  TokenBucket news_;  // Those that are sent for what they carry.
  TokenBucket witnesses_;
  SecondReads second_reads_;
  Dice dice_{state_.options.random_seed, 1};
  Duration usual_delay_{};
  Instant usual_delay_found_at_{};
  Instant cut_off_at_{};  // When no donor was last up.
};

}  // namespace farfence::host
