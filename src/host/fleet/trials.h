#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <deque>
#include <random>

#include "host/fleet/donor_trial.h"
#include "host/fleet/donor_view.h"
#include "host/fleet/pulse.h"
#include "host/fleet/restarts.h"
#include "host/link/outgoing.h"
#include "host/link/retries.h"
#include "host/link/send_limit.h"

namespace farfence::host {

// Judges donors by what their links can carry. docs/architecture.md, "Ailing donors".
//
// A queue proves nothing: under overload all of it forms at the weakest donor, however slightly it is weaker,
// and going around that donor only adds copying to the load. So a queue is borne for as long as accesses can
// bear it.
//
// Used under the fleet's lock, but for the notes.
class Trials {
 public:
  // What the trials need of the fleet.
  class Surroundings {
   public:
    virtual ~Surroundings() = default;
    virtual Pulse& pulse_of(DonorIndex donor) = 0;
    // It holds copies of the host's, or somebody waits to hear it.
    [[nodiscard]] virtual bool is_watched(DonorIndex donor) const = 0;
    // Of most donors' answers to heartbeats.
    [[nodiscard]] virtual Duration usual_delay() const = 0;
    [[nodiscard]] virtual std::string_view name_of(DonorIndex donor) const = 0;
    virtual void update(DonorIndex donor, const DonorView& view) = 0;
    [[nodiscard]] virtual bool all_extents_safe() const = 0;
    virtual uint64_t next_request() = 0;
    virtual void wake() = 0;
  };

  Trials(Surroundings& fleet, const FleetView& view, Outgoing& outgoing, std::mt19937_64& random);

  void note_overdue(DonorIndex donor) { signals_[donor].overdue = true; }
  void note_unanswered(DonorIndex donor, Sendings& sendings);
  void note_work(DonorIndex donor) {
    if (!signals_[donor].worked.load(std::memory_order_relaxed)) signals_[donor].worked = true;
  }

  // Another donor has this index from now on. It may be one past the last.
  void reset(DonorIndex donor);
  Restarts& restarts_of(DonorIndex donor) { return donors_[donor].restarts; }
  // Returns when to call again for that donor.
  Instant tick(DonorIndex index, Instant now);
  void on_answer(DonorIndex from, const wire::Header& header, size_t pages, Instant now);
  // By its last heartbeat.
  void set_busy(DonorIndex donor, bool busy) { donors_[donor].busy = busy; }

  // When it begins to count as silent for being mute, if ever.
  [[nodiscard]] Instant silent_from(DonorIndex donor) const { return donors_[donor].silent_from; }
  // No donor is both up and doing work.
  [[nodiscard]] bool cut_off() const;

 private:
  struct Donor {
    std::optional<DonorTrial> trial;
    Instant next_trial = kNever;
    Instant earliest_trial{};
    Instant rest_ends = kNever;    // A trial before then is under a limit.
    bool only_if_watched = false;  // Of the trial after this rest.
    bool holds_up_work = false;    // Since its last trial.
    Instant worked_at{};           // Kept up while a trial waits for that limit.
    bool summoned = false;         // Its next trial does not wait for its turn.
    int cut_short = 0;             // Its latest trials, which ended because it fell silent.
    bool busy = false;
    int convictions = 0;
    Instant silent_from = kNever;
    Instant lost_repeat_at{};
    int lapses = 0;  // The times that its work belied its trials, each soon after the last.
    Instant lapsed_at{};
    Restarts restarts;

    // Under way, or waiting for its turn.
    [[nodiscard]] bool has_trial_due(Instant now) const { return next_trial <= now; }
    void rest(Instant now, Duration time);
    void hurry_trial() {
      next_trial = std::min(next_trial, earliest_trial);
      only_if_watched = false;
    }
  };
  struct Signals {
    std::atomic<bool> overdue = false;
    std::atomic<bool> worked = false;  // In this round of its trial.
    std::atomic<bool> lost_repeat = false;
    std::atomic<bool> belied = false;    // The same work was lost before and after it passed a trial.
    std::atomic<Instant> passed_from{};  // When the last trial that it passed began.
  };

  void judge_work(DonorIndex index, Instant now);
  Instant trial_due(DonorIndex index, Instant now);
  bool may_try_early(DonorIndex index, Instant now);
  void rest_when_sound(DonorIndex index, Instant now);
  void begin_round(DonorIndex index, Instant now);
  Instant send_trial(DonorIndex accused, DonorTrial& trial, Instant now);
  Instant send_lap(DonorIndex to, Laps& laps, Instant now);
  std::optional<DonorIndex> choose_witness(DonorIndex accused, Instant now);
  [[nodiscard]] bool seems_mute(DonorIndex index, const DonorTrial& trial) const;
  [[nodiscard]] bool falls_behind(DonorIndex index, const DonorTrial& trial, Instant now) const;
  [[nodiscard]] bool keeps_us_waiting(DonorIndex index, const DonorTrial& trial, Instant now) const;
  [[nodiscard]] bool can_do_without(absl::FunctionRef<bool(size_t donor)> is_faulty) const;
  void call_late(DonorIndex index, Instant now);
  void summon_suspects(uint32_t domain, Instant now);
  void judge(DonorIndex index, DonorTrial& trial, Instant now);
  void judge_silence(DonorIndex index, DonorTrial& trial, Instant now);
  void acquit(DonorIndex index, Instant now);
  void convict(DonorIndex index, Ailment ailment, Instant now);
  void announce(DonorIndex index, Ailment ailment, Instant now);

  Surroundings& fleet_;
  const FleetView& view_;
  Outgoing& outgoing_;
  std::mt19937_64& random_;
  std::deque<Donor> donors_;
  std::vector<Signals> signals_{kMaxDonors};
  SendLimit early_trials_;
  TokenBucket messages_;
  TokenBucket payments_;
};

}  // namespace farfence::host
