#include "host/daemon/processes/runs.h"

#include <algorithm>

#include "base/names.h"
#include "host/cache/ledger/books.h"

namespace farfence::host {
namespace {

bool has_standing(const std::shared_ptr<Run>& run) { return run->cache->holding().standing; }

// Only a run that outlasts exec has holders. Any other ends with its founder.
Namesake as_namesake(const std::shared_ptr<Run>& run) {
  const CacheRun::Holding holding = run->cache->holding();
  return {.has_it = holding.standing,
          .is_detached = run->admitted && run->record.spec.outlasts_exec != 0 &&
                         !run->holders.contains(run->record.founder),
          .held = holding.held,
          .committed = run->terms.committed_extents * kExtentPages,
          .own_reservation = holding.standing ? frames_in(run->record.spec.reserve_bytes) : holding.promised};
}

void cut_own_reservation(RunRecord& record, uint64_t bytes) {
  if (record.spec.reserve_bytes > bytes)
    record.asked_reserve_bytes =
        std::max(record.asked_reserve_bytes, std::exchange(record.spec.reserve_bytes, bytes));
}

}  // namespace

Result<std::shared_ptr<Run>> Runs::open(const RunRecord& record, uint64_t may_hold_bytes) {
  const std::lock_guard lock(mutex_);
  forget_ended();
  channel::RunSpec spec = in_effect(record.spec, record);
  if (record.has_standing) spec.reserve_bytes = 0;
  auto cache = cache_.open_run(spec, {record.owner, may_hold_bytes}, clock_now());
  FARFENCE_TRY(cache);
  std::shared_ptr<Run> run = enter(record, std::move(*cache), std::nullopt);
  if (const StandingReservation* standing = standing_for(spec.name.view())) pass_on(*standing);
  if (record.has_standing && !has_standing(run)) cut_own_reservation(run->record, 0);
  return run;
}

Result<> Runs::ask_cache(const Run& run, const channel::RunSpec& spec) const {
  const std::lock_guard lock(mutex_);
  return run.cache->change(in_effect(spec, run.record), clock_now());
}

Result<> Runs::grant(Run& run, const channel::RunSpec& spec) {
  const std::lock_guard lock(mutex_);
  apply(run, spec);
  if (Entry& entry = runs_.at(run.record.token); !entry.file) {
    auto file = RunFile::create(places_.state_dir, entry.number, run.record);
    FARFENCE_TRY(file);
    entry.file = std::move(*file);
    if (spec.outlasts_exec != 0) FARFENCE_TRY(ties_.make(run.record.token));
  }
  rewrite(run);
  return {};
}

void Runs::forget_asked(Run& run, bool reservation, bool room) {
  const std::lock_guard lock(mutex_);
  if (reservation) run.record.asked_reserve_bytes = 0;
  if (room) run.record.asked_room_bytes = 0;
  rewrite(run);
}

std::shared_ptr<Run> Runs::reopen(const RunRecord& record, std::optional<RunFile> file) {
  const std::lock_guard lock(mutex_);
  const StandingReservation* standing = standing_for(record.spec.name.view());
  const Applicant applicant{
      .user = record.owner,
      .may_take_standing = record.has_standing && standing != nullptr && standing->allows(record.owner)};
  const channel::RunSpec spec = in_effect(record.spec, record);
  auto run = enter(record, cache_.reopen_run(spec, applicant, clock_now()), std::move(file));
  keep_if_tied(runs_.at(record.token));
  if (rooms_) rooms_->restore(run->terms.room, record.spec);
  run->terms.count_reserved(Reservations::Size{record.spec.reserve_room_bytes}.extents());
  run->admitted = true;
  return run;
}

void Runs::finish_restoring() {
  cache_.finish_restoring();
  restoring_ = false;
}

// An earlier release has recorded less, and made no ties.
void Runs::update_records() {
  const std::lock_guard lock(mutex_);
  std::vector<channel::RunToken> tokens;
  for (const auto& [token, entry] : runs_) {
    const auto run = entry.run.lock();
    if (!run) continue;
    rewrite(*run);
    if (run->record.spec.outlasts_exec != 0) std::ignore = ties_.make(token);
    tokens.push_back(token);
  }
  ties_.remove_all_but(tokens);
}

std::shared_ptr<Run> Runs::enter(const RunRecord& record, std::unique_ptr<CacheRun> cache,
                                 std::optional<RunFile> file) {
  auto run = std::make_shared<Run>();
  run->record = record;
  run->cache = std::move(cache);
  if (rooms_) run->terms.room = rooms_->open(record.spec.name, record.owner);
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
  run.record.spec = spec;
  run.record.is_named_service = is_named_service(run.record);
  if (spec.commit == channel::Commit::unstated && spec.outlasts_exec != 0 && spec.heap == channel::Heap::far)
    run.record.spec.commit = limits_.usual_commit;
  run.terms.latency_class = in_effect(spec, run.record).is_latency_class();
  run.terms.compress = spec.compress != 0;
  run.terms.skips_unchanged = spec.skips_unchanged != 0;
  run.terms.looks_ahead = spec.look_ahead == channel::LookAhead::on;
  run.terms.commit = run.record.spec.commit;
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
  if (holding.standing) cut_own_reservation(run.record, holding.promised * kPageBytes);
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
  if (run.holders.empty()) keep_if_tied(runs_.at(run.record.token));
}

// A process is a holder before it lets go of the tie, and has the tie before its parent ends.
void Runs::keep_if_tied(Entry& entry) const {
  const std::shared_ptr<Run> run = entry.run.lock();
  entry.tied = ties_.is_held(run->record.token) ? run : nullptr;
}

void Runs::tend() {
  if (restoring_) return;
  const std::lock_guard lock(mutex_);
  forget_ended();
  for (const StandingReservation& standing : standing_) pass_on(standing);
}

void Runs::forget_ended() {
  constexpr size_t kEndedRemembered = 1024;
  for (auto& [token, entry] : runs_) {
    if (entry.tied && entry.tied->holders.empty()) keep_if_tied(entry);
  }
  std::erase_if(runs_, [&](const auto& by_token) {
    const Entry& entry = by_token.second;
    if (!entry.run.expired()) return false;
    if (entry.file) entry.file->remove();
    ties_.remove(by_token.first);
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

std::shared_ptr<Run> Runs::rightful_holder_of(const StandingReservation& standing) const {
  const auto runs = namesakes_of(standing);
  std::vector<Namesake> namesakes(runs.size());
  std::ranges::transform(runs, namesakes.begin(), as_namesake);
  const std::optional<size_t> index = rightful_holder(namesakes, frames_in(standing.bytes));
  return index ? runs[*index] : nullptr;
}

void Runs::pass_on(const StandingReservation& standing) {
  const std::shared_ptr<Run> heir = rightful_holder_of(standing);
  if (!heir || has_standing(heir)) return;
  for (const auto& holder : namesakes_of(standing)) {
    if (!has_standing(holder)) continue;
    holder->cache->give_up_standing();
    cut_own_reservation(holder->record, 0);
    rewrite(*holder);
  }
  heir->cache->take_standing();
  rewrite(*heir);
}

Runs::Configured Runs::holders_of(std::span<const StandingReservation> standing) const {
  const std::lock_guard lock(mutex_);
  Configured holders;
  for (const StandingReservation& one : standing) {
    if (auto run = rightful_holder_of(one)) holders.emplace(std::move(run), one.bytes);
  }
  return holders;
}

void Runs::configure(std::vector<StandingReservation> standing) {
  const std::vector<std::shared_ptr<Run>> living = all();
  const std::lock_guard lock(mutex_);
  for (const StandingReservation& old : std::exchange(standing_, std::move(standing))) {
    const StandingReservation* now = standing_for(old.name);
    const auto is_shut_out = [&](const auto& run) {
      return has_standing(run) && !now->allows(run->record.owner);
    };
    if (now == nullptr || std::ranges::any_of(namesakes_of(old), is_shut_out))
      cache_.set_standing(old.name, 0);
  }
  for (const auto& run : living) {
    const bool falls_back =
        run->record.has_standing && !has_standing(run);  // On its own, as after a restart.
    const bool was_service = run->terms.latency_class;
    channel::RunSpec spec = run->record.spec;
    if (falls_back && spec.limit_bytes != 0)
      spec.reserve_bytes = std::min(spec.reserve_bytes, spec.limit_bytes);
    apply(*run, spec);
    if (falls_back || was_service != run->terms.latency_class ||
        in_effect(spec, run->record).slowdown_thousandths != run->cache->holding().slowdown_thousandths)
      std::ignore = run->cache->change(in_effect(spec, run->record), clock_now());
  }
  for (const StandingReservation& one : standing_) {
    cache_.set_standing(one.name, one.bytes);
    pass_on(one);
  }
  for (const auto& run : living) rewrite(*run);
}

void Runs::keep_room_on_donors(Reservations& reservations) {
  rooms_.emplace(reservations);
  configure_rooms();
}

void Runs::configure_rooms() {
  const std::lock_guard lock(mutex_);
  rooms_->configure(standing_);
  for (const auto& [token, entry] : runs_) {
    if (const auto run = entry.run.lock())
      rooms_->assign(run->terms.room, run->record.spec.name, run->record.owner);
  }
}

bool Runs::is_named_service(const RunRecord& record) const {
  const StandingReservation* standing = standing_for(record.spec.name.view());
  return record.is_named_service || record.has_standing ||
         (standing != nullptr && standing->allows(record.owner));
}

// The only place that works a class out.
channel::RunSpec Runs::in_effect(channel::RunSpec spec, const RunRecord& record) const {
  if (spec.run_class == channel::Class::unstated)
    spec.run_class =
        is_named_service(record) || spec.is_latency_class() ? channel::Class::latency : channel::Class::batch;
  const StandingReservation* standing = standing_for(spec.name.view());
  if (standing != nullptr && standing->allows(record.owner) && spec.slowdown_thousandths == 0 &&
      spec.is_latency_class())
    spec.slowdown_thousandths = standing->slowdown_thousandths;
  return spec;
}

const StandingReservation* Runs::standing_for(std::string_view name) const {
  const auto standing =
      std::ranges::find_if(standing_, [&](const auto& one) { return same_name(one.name, name); });
  return standing == standing_.end() ? nullptr : &*standing;
}

Runs::Prospect Runs::prospect_of(const StandingReservation& standing) const {
  const uint64_t frames = frames_in(standing.bytes);
  const std::lock_guard lock(mutex_);
  std::vector<Namesake> namesakes;
  std::ranges::transform(namesakes_of(standing), std::back_inserter(namesakes), as_namesake);
  const bool has_rival =
      !std::ranges::all_of(namesakes, [&](const Namesake& run) { return may_be_leftover(run, frames); });
  namesakes.emplace_back();
  if (rightful_holder(namesakes, frames) == namesakes.size() - 1) return Prospect::at_once;
  return has_rival ? Prospect::none : Prospect::once_it_grows;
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

std::vector<std::shared_ptr<Run>> Runs::namesakes_of(const StandingReservation& standing) const {
  std::vector<std::shared_ptr<Run>> found;
  for (const auto& [token, entry] : runs_) {
    if (auto run = entry.run.lock();
        run && same_name(run->record.spec.name.view(), standing.name) && standing.allows(run->record.owner))
      found.push_back(std::move(run));
  }
  std::ranges::sort(found, {}, [&](const auto& run) { return runs_.at(run->record.token).number; });
  return found;
}

RunRecord Runs::record_of(const Run& run) const {
  const std::lock_guard lock(mutex_);
  return run.record;
}

}  // namespace farfence::host
