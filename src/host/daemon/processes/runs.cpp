#include "host/daemon/processes/runs.h"

#include <algorithm>

#include "host/cache/ledger/books.h"

namespace farfence::host {
namespace {

bool has_standing(const std::shared_ptr<Run>& run) { return run->cache->holding().standing; }

uint64_t held_by(const std::shared_ptr<Run>& run) { return run->cache->holding().held; }

// Only a run that outlasts exec has holders. Any other ends with its founder.
bool is_spent(const Run& run, const StandingReservation& standing) {
  return run.admitted && run.record.spec.outlasts_exec != 0 && !run.holders.contains(run.record.founder) &&
         run.cache->holding().held < enough_to_own(frames_in(standing.bytes));
}

}  // namespace

Result<std::shared_ptr<Run>> Runs::open(const RunRecord& record, uint64_t may_hold_bytes) {
  const std::lock_guard lock(mutex_);
  forget_ended();
  channel::RunSpec spec = record.spec;
  if (record.has_standing) spec.reserve_bytes = 0;
  auto cache = cache_.open_run(spec, {record.owner, may_hold_bytes}, clock_now());
  FARFENCE_TRY(cache);
  std::shared_ptr<Run> run = enter(record, std::move(*cache), std::nullopt);
  if (const StandingReservation* standing = standing_for(spec.name.view())) pass_on(*standing);
  return run;
}

Result<> Runs::grant(Run& run, const channel::RunSpec& spec) {
  const std::lock_guard lock(mutex_);
  apply(run, spec);
  if (Entry& entry = runs_.at(run.record.token); !entry.file) {
    auto file = RunFile::create(state_dir_, entry.number, run.record);
    FARFENCE_TRY(file);
    entry.file = std::move(*file);
  }
  rewrite(run);
  return {};
}

std::shared_ptr<Run> Runs::reopen(const RunRecord& record, std::optional<RunFile> file) {
  const std::lock_guard lock(mutex_);
  const StandingReservation* standing = standing_for(record.spec.name.view());
  const Applicant applicant{
      .user = record.owner,
      .may_take_standing = record.has_standing && standing != nullptr && standing->allows(record.owner)};
  auto run = enter(record, cache_.reopen_run(record.spec, applicant, clock_now()), std::move(file));
  if (rooms_) rooms_->restore(run->terms.room, record.spec);
  run->admitted = true;
  return run;
}

std::shared_ptr<Run> Runs::enter(const RunRecord& record, std::unique_ptr<CacheRun> cache,
                                 std::optional<RunFile> file) {
  auto run = std::make_shared<Run>();
  run->record = record;
  run->cache = std::move(cache);
  if (rooms_) run->terms.room = rooms_->for_run(record.spec, record.owner);
  run->terms.user = terms_of(record.owner);
  run->terms.on_refusal = [this, name = record.spec.name](channel::Refusal cause, std::string_view reason) {
    refusals_.note(name.view(), cause, reason, clock_now());
  };
  run->terms.on_lost_page = [this, name = record.spec.name] { losses_.note_page(name, clock_now()); };
  apply(*run, record.spec);
  const uint64_t number = file ? file->number() : last_number_ + 1;
  last_number_ = std::max(last_number_, number);
  runs_[record.token] = {.run = run, .number = number, .file = std::move(file), .terms = record.spec};
  return run;
}

void Runs::apply(Run& run, const channel::RunSpec& spec) const {
  const bool reserved = spec.reserve_bytes != 0 || standing_for(spec.name.view()) != nullptr;
  run.record.spec = spec;
  run.terms.latency_class =
      spec.run_class == channel::Class::unstated ? reserved : spec.run_class == channel::Class::latency;
  run.terms.compress = spec.compress != 0;
  if (spec.commit != channel::Commit::unstated) {
    run.terms.commit = spec.commit;
  } else if (spec.outlasts_exec != 0 && spec.heap == channel::Heap::far) {
    run.terms.commit = limits_.usual_commit;
  }
  run.terms.fetch_cap.set_rate(spec.paging_bits_per_second);
  run.terms.write_cap.set_rate(spec.paging_bits_per_second);
  run.terms.process_limit_extents = limits_.process_commit_bytes / kExtentBytes;
  run.terms.run_limit_extents =
      spec.commit_limit_bytes == 0 ? UINT64_MAX : spec.commit_limit_bytes / kExtentBytes;
}

void Runs::rewrite(Run& run) {
  const CacheRun::Holding holding = run.cache->holding();
  run.record.has_standing = holding.standing;
  // It falls back on its own if the configured one is removed, and nobody has judged more than this.
  if (uint64_t& own = run.record.spec.reserve_bytes; holding.standing)
    own = std::min(own, holding.promised * kPageBytes);
  Entry& entry = runs_.at(run.record.token);
  entry.terms = run.record.spec;
  if (entry.file) entry.file->rewrite(run.record);
}

Result<bool> Runs::add_holder(Run& run, ProcessId holder) {
  const std::lock_guard lock(mutex_);
  if (run.holders.contains(holder)) return false;
  if (const auto& file = runs_.at(run.record.token).file) FARFENCE_TRY(file->add_holder(holder));
  run.holders.insert(holder);
  return true;
}

void Runs::remove_holder(Run& run, ProcessId holder) {
  const std::lock_guard lock(mutex_);
  run.holders.erase(holder);
  if (const auto& file = runs_.at(run.record.token).file) file->remove_holder(holder);
}

void Runs::tend() {
  if (restoring_) return;
  const std::lock_guard lock(mutex_);
  forget_ended();
  for (const StandingReservation& standing : standing_) pass_on(standing);
}

void Runs::forget_ended() {
  constexpr size_t kEndedRemembered = 1024;
  std::erase_if(runs_, [&](const auto& by_token) {
    const Entry& entry = by_token.second;
    if (!entry.run.expired()) return false;
    if (entry.file) entry.file->remove();
    if (entry.terms.outlasts_exec != 0) ended_.emplace_front(by_token.first, entry.terms);
    return true;
  });
  if (ended_.size() > kEndedRemembered) ended_.resize(kEndedRemembered);
}

std::optional<channel::RunSpec> Runs::last_terms(const channel::RunToken& token) {
  const std::lock_guard lock(mutex_);
  forget_ended();
  const auto ended = std::ranges::find(ended_, token, &decltype(ended_)::value_type::first);
  return ended == ended_.end() ? std::nullopt : std::optional(ended->second);
}

void Runs::pass_on(const StandingReservation& standing) {
  std::vector<std::shared_ptr<Run>> namesakes = oldest_first(standing.name);
  std::erase_if(namesakes, [&](const auto& run) { return !standing.allows(run->record.owner); });
  const auto holder = std::ranges::find_if(namesakes, has_standing);
  if (namesakes.empty() || (holder != namesakes.end() && !is_spent(**holder, standing))) return;
  auto heir = std::ranges::find_if(namesakes, [&](const auto& run) { return !is_spent(*run, standing); });
  if (heir == namesakes.end()) {
    // A service that has detached seems spent until it has grown, which may take the reservation.
    heir = std::ranges::max_element(namesakes, {}, held_by);
    if (holder != namesakes.end() && (heir == holder || held_by(*heir) <= 2 * held_by(*holder))) return;
  }
  if (holder != namesakes.end()) {
    (*holder)->cache->give_up_standing();
    (*holder)->record.spec.reserve_bytes = 0;
    rewrite(**holder);
  }
  (*heir)->cache->take_standing();
  rewrite(**heir);
}

void Runs::configure(std::vector<StandingReservation> standing) {
  const std::lock_guard lock(mutex_);
  for (const StandingReservation& old : std::exchange(standing_, std::move(standing))) {
    if (standing_for(old.name) == nullptr) cache_.set_standing(old.name, 0);
  }
  for (const StandingReservation& one : standing_) {
    const auto namesakes = oldest_first(one.name);
    const auto holder = std::ranges::find_if(namesakes, has_standing);
    if (holder != namesakes.end() && !one.allows((*holder)->record.owner)) cache_.set_standing(one.name, 0);
    cache_.set_standing(one.name, one.bytes);
    pass_on(one);
  }
  configure_rooms();
  for (const auto& [token, entry] : runs_) {
    const auto run = entry.run.lock();
    if (!run) continue;
    channel::RunSpec spec = run->record.spec;
    if (run->record.has_standing && !has_standing(run)) {  // It falls back on its own, as after a restart.
      if (spec.limit_bytes != 0) spec.reserve_bytes = std::min(spec.reserve_bytes, spec.limit_bytes);
      std::ignore = run->cache->change(spec, clock_now());
    }
    if (rooms_ && rooms_->is_configured(*run->terms.room)) spec.reserve_room_bytes = 0;
    apply(*run, spec);
    rewrite(*run);
  }
}

void Runs::keep_room_on_donors(Reservations& reservations) {
  const std::lock_guard lock(mutex_);
  rooms_.emplace(reservations);
  configure_rooms();
}

void Runs::configure_rooms() {
  if (!rooms_) return;
  rooms_->configure(standing_, [&](const StandingReservation& standing) -> SharedRoom {
    for (const auto& run : oldest_first(standing.name)) {
      if (standing.allows(run->record.owner)) return run->terms.room;
    }
    return nullptr;
  });
}

const StandingReservation* Runs::standing_for(std::string_view name) const {
  const auto standing = std::ranges::find(standing_, name, &StandingReservation::name);
  return standing == standing_.end() ? nullptr : &*standing;
}

bool Runs::is_standing_free(std::string_view name) const {
  const StandingReservation* standing = standing_for(name);
  const std::lock_guard lock(mutex_);
  return standing != nullptr && std::ranges::all_of(oldest_first(name), [&](const auto& run) {
           return is_spent(*run, *standing) || !standing->allows(run->record.owner);
         });
}

std::shared_ptr<UserTerms> Runs::terms_of(uint32_t user) const {
  for (const auto& [token, entry] : runs_) {
    if (const auto run = entry.run.lock(); run && run->record.owner == user) return run->terms.user;
  }
  auto terms = std::make_shared<UserTerms>();
  if (user != 0) terms->limit_extents = limits_.user_commit_bytes / kExtentBytes;
  return terms;
}

std::shared_ptr<Run> Runs::find(const channel::RunToken& token) const {
  const std::lock_guard lock(mutex_);
  const auto entry = runs_.find(token);
  return entry == runs_.end() ? nullptr : entry->second.run.lock();
}

std::vector<std::shared_ptr<Run>> Runs::all() const {
  const std::lock_guard lock(mutex_);
  std::vector<std::shared_ptr<Run>> found;
  for (const auto& [token, entry] : runs_) {
    if (auto run = entry.run.lock()) found.push_back(std::move(run));
  }
  return found;
}

std::vector<std::shared_ptr<Run>> Runs::oldest_first(std::string_view name) const {
  std::vector<std::shared_ptr<Run>> found;
  for (const auto& [token, entry] : runs_) {
    if (auto run = entry.run.lock(); run && run->record.spec.name.view() == name)
      found.push_back(std::move(run));
  }
  std::ranges::sort(found, {}, [&](const auto& run) { return runs_.at(run->record.token).number; });
  return found;
}

channel::RunSpec Runs::spec_of(const Run& run) const {
  const std::lock_guard lock(mutex_);
  return run.record.spec;
}

}  // namespace farfence::host
