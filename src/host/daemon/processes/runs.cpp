#include "host/daemon/processes/runs.h"

#include <algorithm>
#include <thread>

#include "base/units.h"

namespace farfence::host {

using channel::Refusal;

tl::expected<std::shared_ptr<Run>, Refused> Runs::join(const channel::RunToken& token,
                                                       const channel::RunSpec& spec, uint32_t user) {
  const std::lock_guard lock(mutex_);
  if (auto run = runs_[token].lock()) return run;
  std::erase_if(runs_, [](const auto& entry) { return entry.second.expired(); });

  if (spec.run_class > channel::Class::batch)
    return tl::unexpected(Refused{Refusal::invalid, "unknown class"});
  const auto standing = std::ranges::find(standing_, spec.name.view(), &StandingReservation::name);
  if (standing != standing_.end() && user != 0 && user != standing->user) {
    return tl::unexpected(
        Refused{Refusal::limit,
                fmt::format("that name has a standing reservation, which is for user {}", standing->user)});
  }
  const uint64_t left = limits_.user_reserve_bytes - std::min(limits_.user_reserve_bytes, reserved_by(user));
  if (user != 0 && spec.reserve_bytes > left) {
    return tl::unexpected(
        Refused{Refusal::limit, fmt::format("this host lets a user reserve {}, and you have {} of that left",
                                            format_size(limits_.user_reserve_bytes), format_size(left))});
  }
  const uint64_t may_hold_bytes = user == 0 ? UINT64_MAX : left - spec.reserve_bytes;
  auto cache = cache_.open_run(spec, {user, may_hold_bytes}, clock_now());
  if (!cache) return tl::unexpected(Refused{Refusal::reservation, cache.error()});
  controller_.ring();

  auto run = std::make_shared<Run>();
  run->token = token;
  run->owner = user;
  run->cache = std::move(*cache);
  run->terms.user = terms_of(user);
  run->terms.on_refusal = [this, name = spec.name](Refusal cause, std::string_view reason) {
    refusals_.note(name.view(), cause, reason, clock_now());
  };
  apply(*run, spec);
  runs_[token] = run;
  return run;
}

void Runs::apply(Run& run, const channel::RunSpec& spec) const {
  const bool reserved = spec.reserve_bytes != 0 ||
                        std::ranges::count(standing_, spec.name.view(), &StandingReservation::name) != 0;
  run.spec = spec;
  run.terms.latency_class =
      spec.run_class == channel::Class::unstated ? reserved : spec.run_class == channel::Class::latency;
  run.terms.process_limit_extents = limits_.process_commit_bytes / kExtentBytes;
  run.terms.run_limit_extents =
      spec.commit_limit_bytes == 0 ? UINT64_MAX : spec.commit_limit_bytes / kExtentBytes;
}

uint64_t Runs::reserved_by(uint32_t user) const {
  uint64_t bytes = 0;
  for (const auto& [token, weak] : runs_) {
    if (const auto run = weak.lock(); run && run->owner == user) bytes += run->spec.reserve_bytes;
  }
  return bytes;
}

std::shared_ptr<UserTerms> Runs::terms_of(uint32_t user) const {
  for (const auto& [token, weak] : runs_) {
    if (const auto run = weak.lock(); run && run->owner == user) return run->terms.user;
  }
  auto terms = std::make_shared<UserTerms>();
  if (user != 0) terms->limit_extents = limits_.user_commit_bytes / kExtentBytes;
  return terms;
}

Result<> Runs::await_reservation(const Run& run) {
  for (;;) {
    const Result<bool> in_hand = run.cache->reservation_in_hand();
    FARFENCE_TRY(in_hand);
    if (*in_hand) return {};
    std::this_thread::sleep_for(500us);
  }
}

Result<> Runs::change(Run& run, const channel::RunSpec& spec) {
  FARFENCE_TRY(run.cache->change(spec, clock_now()));
  controller_.ring();
  Result<> granted = await_reservation(run);
  const std::lock_guard lock(mutex_);
  if (granted) {
    apply(run, spec);
  } else {
    FARFENCE_TRY(run.cache->change(run.spec, clock_now()));
  }
  return granted;
}

std::vector<std::shared_ptr<Run>> Runs::named(std::string_view name) const {
  const std::lock_guard lock(mutex_);
  std::vector<std::shared_ptr<Run>> found;
  for (const auto& [token, weak] : runs_) {
    if (auto run = weak.lock(); run && run->spec.name.view() == name) found.push_back(std::move(run));
  }
  return found;
}

channel::RunSpec Runs::spec_of(const Run& run) const {
  const std::lock_guard lock(mutex_);
  return run.spec;
}

}  // namespace farfence::host
