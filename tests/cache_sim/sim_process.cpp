#include "sim_process.h"

#include "bench/quotas/trace.h"

namespace farfence::cache_sim {
namespace {

constexpr auto kMissTime =
    std::chrono::round<Duration>(std::chrono::duration<double>(bench::kSecondsPerMiss));
constexpr Duration kStreamedPageTime = 1500ns;

}  // namespace

SimProcess::SimProcess(host::CacheRun& run, uint32_t pages, Instant now, uint32_t inherited)
    : SimProcess(run, first_resident(pages, inherited), now) {}

SimProcess::SimProcess(host::CacheRun& run, const std::vector<State>& inherited, Instant now)
    : membership_(run.join(
          0, std::ranges::count(inherited, State::resident), *record_, [] {}, now)),
      states_(inherited),
      touched_(inherited.size()) {
  membership_.policy->set_stored_test([states = std::span(states_)](Page page) {
    return page < states.size() && states[page] == State::remote;
  });
  for (Page page = 0; page < states_.size(); ++page) {
    touched_[page] = states_[page] != State::fresh;
    if (touched_[page]) ++usage_.written;
    if (is_resident(page)) load(page, host::Arrival::fresh);
  }
}

std::vector<SimProcess::State> SimProcess::first_resident(uint32_t pages, uint32_t resident) {
  std::vector<State> states(pages);
  std::fill_n(states.begin(), resident, State::resident);
  return states;
}

SimProcess SimProcess::fork(host::CacheRun& run, Instant now) const { return {run, states_, now}; }

void SimProcess::discard(PageRange pages) {
  for (Page page = pages.first; page < pages.end(); ++page) {
    if (is_resident(page)) {
      membership_.policy->forget(page);
      usage_.mapped = --usage_.held;
    }
    states_[page] = State::fresh;
    if (touched_[page]) --usage_.written;
    touched_[page] = false;
  }
}

Duration SimProcess::touch(Page page, Instant now, Access access) {
  if (!touched_[page]) ++usage_.written;
  touched_[page] = true;
  return is_resident(page) ? Duration() : fault(page, now, access);
}

void SimProcess::tend(Instant now) {
  while (const auto probe = membership_.policy->choose_probe(now)) evict(*probe);
  warm();
  make_room();
  account().report(usage_);
}

Duration SimProcess::fault(Page page, Instant now, Access access) {
  const bool fresh = states_[page] == State::fresh;
  ahead_.clear();
  membership_.policy->on_absent(page, fresh ? host::Absence::fresh : host::Absence::remote,
                                fresh || access == Access::write, now, ahead_);
  FARFENCE_CHECK(free_frames() > 0);
  load(page, fresh ? host::Arrival::fresh : host::Arrival::demanded);
  if (!fresh) {
    ++usage_.total_misses;
    usage_.total_stall += kMissTime;
  }

  Duration wait = kMissTime;
  for (const PageRange& range : ahead_.ranges) {
    FARFENCE_CHECK(range.within_arena());
    if (fresh && range.count > free_frames()) account().ask(range.count);
    for (Page next = range.first; next < std::min<size_t>(range.end(), states_.size()) && free_frames() > 0;
         ++next) {
      if (is_resident(next) || (ahead_.stored_only && states_[next] == State::fresh)) continue;
      load(next, states_[next] == State::fresh ? host::Arrival::fresh : host::Arrival::ahead);
      wait += kStreamedPageTime;
    }
  }
  make_room();
  account().report(usage_);
  return wait;
}

// A few hundred pages at each call, and so at about the pace of a link that others use too.
void SimProcess::warm() {
  const uint64_t frames = account().frames_to_warm(usage_.held + membership_.policy->headroom());
  if (frames == 0) return;
  ahead_.clear();
  const auto has_stored = [&](Extent extent) { return first_page_of(extent) < states_.size(); };
  if (!membership_.policy->choose_to_warm(frames, has_stored, ahead_)) account().end_warming();
  for (const PageRange& range : ahead_.ranges) {
    if (states_[range.first] == State::remote) load(range.first, host::Arrival::ahead);
  }
}

void SimProcess::load(Page page, host::Arrival arrival) {
  if (states_[page] == State::remote) ++fetched_;
  states_[page] = State::resident;
  usage_.mapped = ++usage_.held;
  ++usage_.total_admitted;
  membership_.policy->admit(page, arrival);
}

void SimProcess::evict(Page page) {
  FARFENCE_CHECK(is_resident(page));
  states_[page] = touched_[page] ? State::remote : State::fresh;  // Zeros are not sent.
  usage_.mapped = --usage_.held;
}

void SimProcess::make_room() {
  host::FrameAccount& frames = account();
  const uint64_t slack = host::eviction_slack(frames.allowance());
  const uint64_t wanted = slack + membership_.policy->headroom();
  if (free_frames() < wanted) frames.ask(wanted);
  const uint64_t ceiling = std::min(frames.target(), frames.allowance());
  if (usage_.held + wanted > ceiling + slack / 2) {
    const uint64_t least = std::min(host::eviction_floor(frames.reserved()), ceiling - 1);
    while (usage_.held + wanted > ceiling && usage_.held > least) {
      const auto victim = membership_.policy->choose_victim();
      FARFENCE_CHECK(victim);
      evict(*victim);
    }
  }
  if (frames.allowance() > ceiling) frames.give_back(frames.allowance() - ceiling);
}

uint64_t SimProcess::free_frames() const { return account().allowance() - usage_.held; }

}  // namespace farfence::cache_sim
