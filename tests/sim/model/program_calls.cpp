// What a program asks of its daemon through the mailbox.
#include "sim/engine/violation.h"
#include "sim/model/program.h"
#include "sim/promises.h"

namespace farfence::sim {

using channel::Refusal;
using Kind = channel::Call;
using Turn = channel::Drops::Turn;

void Program::choose_call() {
  const Extent extent = stage_.dice.below(kExtents);
  if (!process_.committed[extent]) return commit(extent, stage_.between(extent + 1, kExtents));
  const PageRange used = used_pages(extent);
  if (stage_.commits_on_touch && stage_.dice.chance(0.4)) {
    only_read_[extent] = stage_.dice.chance(0.6);
    if (stage_.dice.chance(0.3)) only_read_.set().reset(stage_.dice.below(kExtents));
    if (only_read_[extent])
      ask(Kind::flush, {0, kPages}, [this](Refusal) {
        if (may_fork) begin_fork();
      });
    return;
  }
  const uint32_t skipped = stage_.dice.below(used.count);
  const PageRange some{used.first + skipped, stage_.between(1, std::min(used.count - skipped, 24U))};
  if (stage_.dice.chance(0.07)) return skipped % 2 == 0 ? freeze(some) : hold_in_vain(used);
  const uint64_t choice = stage_.dice.below(100);
  if (choice < 20) {
    discard({some.first, std::min(some.count, stage_.between(1, 3))}, Kind::discard);
  } else if (choice < 35) {
    discard(some, Kind::discard);
  } else if (choice < 45) {
    discard({first_page_of(extent), kExtentPages}, Kind::release);
  } else if (choice < 65) {
    toggle_protection(some);
  } else if (choice < 90 && may_fork) {
    begin_fork();
  } else if (choice >= 96 && process_.has_relatives) {
    stage_.note(process_.name, "exits");
    process_.has_exited = true;
  }
}

void Program::ask(Kind kind, PageRange pages, std::function<void(Refusal)> done) {
  stage_.trace("{}: call {} on {}+{}", process_.name, static_cast<int>(kind), pages.first, pages.count);
  call_ = {kind, pages, std::move(done)};
  channel::Mailbox& mailbox = process_.channel().mailbox;
  mailbox.call = kind;
  mailbox.pages = pages;
  ++mailbox.asked;
  process_.bells.on_doorbell();
}

Instant Program::take_answer() {
  const channel::Mailbox& mailbox = process_.channel().mailbox;
  if (call_ && mailbox.answered == mailbox.asked) {
    stage_.trace("{}: answer {}", process_.name, static_cast<int>(mailbox.refusal));
    const auto done = std::move(call_->done);
    call_.reset();
    if (done) done(mailbox.refusal);
    give_work(0);
  } else if (stage_.now() >= fork_at_) {
    fork_at_ = kNever;
    fork();
  } else if (awaits_child_ && !process_.unreported_child && !process_.early_child_knocks) {
    awaits_child_ = process_.memory.forking = false;
    process_.early_child ? renew_snapshot(Kind::fork_try) : end_fork();
  }
  return fork_at_;
}

void Program::commit(Extent first, Extent end, std::function<void(Refusal)> done) {
  const PageRange pages{first_page_of(first), (end - first) * kExtentPages};
  const bool on_touch = process_.channel().commits_on_touch && stage_.dice.chance(0.8);
  const auto answer = [this, first, end, on_touch, done = std::move(done)](Refusal refusal) {
    stage_.note(process_.name, refusal == Refusal::none ? "commits" : "is refused a commitment");
    if (done) done(refusal);
    for (Extent extent = first; extent < end && refusal == Refusal::none; ++extent) {
      if (!process_.committed[extent]) set_writable(used_pages(extent), true);
      if (!process_.committed[extent] || !on_touch) set_on_touch(extent, on_touch);
      process_.committed[extent] = true;
      process_.promises.check_extent(process_, extent);
    }
    for (Thread& thread : threads_) {
      if (process_.committed.none()) thread.operations = 0;
    }
  };
  on_touch ? answer(Refusal::none) : ask(Kind::commit, pages, answer);
}

void Program::set_on_touch(Extent extent, bool on_touch) {
  process_.on_touch[extent] = on_touch;
  process_.channel().on_touch.set(extent, on_touch);
}

void Program::release_one() {
  const Extent extent = stage_.dice.below(kExtents);
  if (process_.committed[extent] && process_.committed.count() > 1)
    discard({first_page_of(extent), kExtentPages}, Kind::release);
}

void Program::discard(PageRange pages, Kind kind) {
  for (Page page = pages.first; page < pages.end(); ++page) {
    process_.latest[page] = 0;
    process_.beyond_saving[page] = false;
  }
  if (kind == Kind::release && !(process_.on_touch[extent_of(pages.first)] && stage_.dice.chance(0.5))) {
    set_on_touch(extent_of(pages.first), false);
    process_.committed[extent_of(pages.first)] = false;
    set_writable(pages, false);
  }
  if (kind == Kind::release || !start_drop(pages)) ask(kind, pages);
}

bool Program::start_drop(PageRange pages) {
  channel::Channel& channel = process_.channel();
  if (channel.drops.turn != Turn::nobody || !channel.orders_settled() ||
      channel.drops.listed - channel.drops.forgotten == channel::kDropSlots ||
      !channel.resident.all(true, pages)) {
    return false;
  }
  stage_.note(process_.name, "discards pages by itself");
  channel.drops.turn = Turn::process;
  drop_ = {.pages = pages};
  dropper_.wake();
  return true;
}

// The daemon and the other threads run on before the pages go, and again before they are listed.
Instant Program::continue_drop() {
  if (!drop_) return kNever;
  if (stage_.now() < process_.stopped_until) return process_.stopped_until;
  if (!std::exchange(drop_->unmapped, true)) {
    for (Page page = drop_->pages.first; page < drop_->pages.end(); ++page) process_.memory.unmap(page);
    return stage_.now() + stage_.draw(1us, 1ms);
  }
  channel::Drops& drops = process_.channel().drops;
  drops.ranges[drops.listed++ % channel::kDropSlots] = drop_->pages;
  drops.turn = Turn::nobody;
  drop_.reset();
  give_work(0);
  return kNever;
}

bool Program::may_be_dirty(PageRange pages) const {
  const channel::Channel& channel = process_.channel();
  for (Page page = pages.first; page < pages.end(); ++page) {
    if (channel.used.test(page) && (!channel.resident.test(page) || channel.unprotected.test(page)))
      return true;
  }
  return false;
}

void Program::toggle_protection(PageRange pages) {
  const bool was_writable = process_.channel().writable.test(pages.first);
  set_writable(pages, !was_writable);
  if (!was_writable) return;
  const auto protect = [this, pages](Refusal) {
    // What has just been protected is read next, as code is run.
    std::vector<Access>& plan = threads_.front().plan;
    for (Page page = pages.first; page < pages.end(); ++page) {
      process_.memory[page].read_only = true;
      plan.insert(plan.begin(), {page, false});
    }
    give_work(0);
  };
  if (may_be_dirty(pages)) return ask(Kind::flush, pages, protect);
  stage_.note(process_.name, "protects pages by itself");
  protect(Refusal::none);
}

// As mremap does before it copies pages. The other threads go on trying to write them. Another call follows.
void Program::freeze(PageRange pages) {
  channel::Holds& holds = process_.channel().holds;
  holds.writes[0] = pages;
  threads_.back().plan.insert(threads_.back().plan.begin(), {pages.first, true});
  give_work(0);
  ask(Kind::flush, pages, [this, pages, &holds](Refusal) {
    const bool all_clean = process_.channel().mailbox.value == 0;
    for (Page page = pages.first; all_clean && page < pages.end(); ++page) {
      require(!process_.memory[page].dirty(),
              "latest write: page {} of {} can be written while it is held and copied", page, process_.name);
    }
    holds.writes[0] = PageRange{};
    wake_held_threads();
    choose_call();
  });
}

// As an mremap that is refused holds its destination. The call only makes that last through a takeover.
void Program::hold_in_vain(PageRange pages) {
  channel::Holds& holds = process_.channel().holds;
  holds.all_access[0] = pages;
  ask(Kind::lacks_room, pages, [this, &holds](Refusal) {
    holds.all_access[0] = PageRange{};
    wake_held_threads();
  });
}

void Program::set_writable(PageRange pages, bool writable) {
  for (Page page = pages.first; page < pages.end(); ++page) {
    process_.channel().writable.set(page, writable);
    if (writable) process_.memory[page].read_only = false;
  }
}

void Program::flush_and_fork(Extent end) {
  ask(Kind::flush, {0, first_page_of(end)}, [this](Refusal) { begin_fork(); });
}

void Program::stop_inside_fork(Instant until) {
  if (may_fork && !call_ && !drop_ && !forking_) begin_fork(until);
}

// The other threads run on between the daemon's answer and the fork itself.
void Program::begin_fork(Instant stop_until) {
  ask(Kind::fork_begin, {}, [this, stop_until](Refusal refusal) {
    if (refusal != Refusal::none)
      return stage_.note(process_.name, refusal == Refusal::capacity ? "is refused a fork for lack of room"
                                                                     : "is refused a fork");
    forking_ = true;
    channel::Channel& channel = process_.channel();
    channel.holds.forking = true;
    ask(Kind::fork_confirm, {}, [this, stop_until, &channel, ticket = channel.mailbox.value](Refusal) {
      if (channel.mailbox.value != ticket)
        return end_fork([this, stop_until](Refusal) { begin_fork(stop_until); });
      if (stop_until > stage_.now()) stage_.note(process_.name, "is stopped inside fork");
      process_.stopped_until = std::max(process_.stopped_until, stop_until);
      fork_at_ = std::max(stage_.now(), stop_until) + stage_.draw(5us, 20ms);
    });
    give_work(20);
  });
}

void Program::renew_snapshot(Kind kind) {
  fork_was_resumed_ = true;
  ask(kind, {}, [this, kind](Refusal refusal) {
    if (refusal != Refusal::none) {
      stage_.note(process_.name, "loses a child that cannot be served");
      process_.early_child.reset();
      return end_fork();
    }
    if (process_.channel().mailbox.value == 0) return renew_snapshot(Kind::fork_resume);
    process_.early_child->awaits_copies = kind == Kind::fork_resume;
    awaits_child_ = process_.early_child_knocks = true;
    process_.bells.on_fault();
  });
  give_work(20);
}

void Program::await_copies() {
  ask(Kind::await_copies, {}, [this](Refusal refusal) {
    stage_.note(process_.name,
                refusal == Refusal::none ? "has waited for its copies" : "ends for lack of copies");
    process_.has_exited = refusal != Refusal::none;
    process_.awaits_copies = process_.has_exited;
    for (Extent extent = 0; extent < kExtents; ++extent) process_.promises.check_extent(process_, extent);
  });
}

void Program::end_fork(std::function<void(Refusal)> done) {
  forking_ = process_.channel().holds.forking = false;
  if (std::exchange(fork_was_resumed_, false)) {
    for (Thread& thread : threads_)
      thread.held_by_fork |= thread.waits_for_a_page() && thread.plan.back().write;
  }
  wake_held_threads();
  ask(Kind::fork_end, {}, std::move(done));
}

void Program::wake_held_threads() {
  if (!process_.channel().holds.awaited.exchange(false)) return;
  stage_.note(process_.name, "has held a write");
  process_.memory.wake({0, kPages});
}

void Program::fork() {
  auto child = std::make_unique<Process>(stage_, process_.promises, process_.host,
                                         fmt::format("{}.{}", process_.name, ++forks_), process_.run);
  child->memory.inherit(process_.memory);
  child->committed = process_.committed;
  child->on_touch = process_.on_touch;
  if (only_read_.any() && stage_.dice.chance(0.7)) child->program->only_read_ = only_read_;
  child->latest = process_.latest;
  child->beyond_saving = process_.beyond_saving;
  for (Page word = 0; word < kPages / 64; ++word) {
    child->channel().writable.words[word] = process_.channel().writable.words[word].load();
  }
  child->is_owner = false;
  if (!process_.has_relatives)
    process_.is_owner = process_.memory.mapped() >= process_.run->reserve_bytes / kPageBytes / 2;
  process_.has_relatives = child->has_relatives = true;
  process_.unreported_child = std::move(child);
  awaits_child_ = process_.memory.forking = true;
  process_.bells.on_fault();
}

}  // namespace farfence::sim
