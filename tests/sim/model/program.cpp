// A program's accesses. program_calls.cpp has what it asks of the daemon.
#include "sim/model/program.h"

#include <algorithm>

#include "sim/promises.h"

namespace farfence::sim {

Program::Thread::Thread(Program& program)
    : actor(program.stage_.schedule, program.stage_.dice, [&program, this] { return program.step(*this); }) {}

Program::Program(Process& process)
    : process_(process),
      stage_(process.stage),
      caller_(stage_.schedule, stage_.dice, [this] { return take_answer(); }),
      dropper_(stage_.schedule, stage_.dice, [this] { return continue_drop(); }),
      write_share_(0.2 + 0.7 * stage_.dice.fraction()) {
  for (uint32_t count = stage_.between(1, 3); count > 0; --count) threads_.emplace_back(*this);
}

void Program::give_work(uint32_t operations) {
  for (Thread& thread : threads_) {
    thread.operations = std::max<uint32_t>(thread.operations, 2 * operations / (1 + threads_.size()));
    if (!thread.asleep) thread.actor.wake();
  }
}

void Program::touch_everything(bool write) {
  Thread& thread = threads_.front();
  for (Extent extent = kExtents; extent-- > 0;) {
    const PageRange pages = used_pages(extent);
    for (Page page = pages.end(); page-- > pages.first;) thread.plan.push_back({page, write});
  }
  thread.actor.wake();
}

bool Program::idle() const {
  return !call_ && !drop_ && !forking_ && std::ranges::all_of(threads_, [](const Thread& thread) {
    return thread.operations == 0 && thread.plan.empty();
  });
}

std::string Program::what_it_waits_for() const {
  std::string text = call_ ? fmt::format(" call {}", static_cast<int>(call_->kind)) : "";
  for (const Thread& thread : threads_) {
    if (!thread.waits_for_a_page()) continue;
    text += fmt::format(" {} of page {}", thread.plan.back().write ? "a write" : "a read",
                        thread.plan.back().page);
  }
  return text;
}

void Program::fail_writes(Page page) {
  stage_.note(process_.name, "gets SIGBUS for lack of room");
  require(process_.promises.may_lack_room(process_), "progress: a write of {} fails though there is room",
          process_.name);
  for (Thread& thread : threads_) {
    thread.operations = 0;
    const bool waits =
        thread.waits_for_a_page() && !(thread.plan.back().write && thread.plan.back().page == page);
    thread.plan.erase(thread.plan.begin(), thread.plan.end() - (waits ? 1 : 0));
    if (!waits) thread.waiting_since = kNever;
  }
  process_.memory.wake({page, 1});
}

Instant Program::step(Thread& thread) {
  thread.asleep = false;
  if (process_.awaits_copies) return kNever;  // The answer wakes it.
  if (stage_.now() < process_.stopped_until) return process_.stopped_until;
  for (uint32_t left = stage_.between(1, 12); left > 0 && !process_.has_exited; --left) {
    if (!thread.plan.empty()) {
      if (allowed(thread.plan.back()) && !perform(thread.plan.back(), thread)) return kNever;
      if (std::exchange(thread.may_await_room, false)) thread.waiting_since = kNever;
      if (!std::exchange(thread.held_by_fork, false))
        longest_unless_forking = std::max(longest_unless_forking, stage_.now() - thread.waiting_since);
      Duration& longest = thread.plan.back().write ? longest_write : longest_read;
      longest = std::max(longest, stage_.now() - std::exchange(thread.waiting_since, kNever));
      thread.plan.pop_back();
    } else if (thread.operations == 0) {
      return kNever;
    } else if (process_.committed.none() && call_) {
      return kNever;  // The answer wakes it.
    } else {
      --thread.operations;
      choose(thread);
    }
  }
  return process_.has_exited ? kNever : stage_.now();
}

void Program::choose(Thread& thread) {
  const Page page = random_page();
  const bool write = stage_.dice.chance(write_share_) && !only_read_[extent_of(page)];
  const uint64_t choice = stage_.dice.below(100);
  if (choice < 4 || process_.committed.none()) {
    if (!call_ && !drop_ && !forking_) choose_call();
  } else if (choice < 6) {
    pin(page);
  } else if (choice < 12) {
    for (Page next = std::min(page + stage_.between(4, 60), kPages); next-- > page;) {
      if (write) thread.plan.push_back({next, true});
      if (!write || choice % 2 == 0) thread.plan.push_back({next, false});
    }
  } else {
    if (choice < 24) hint(page, write);
    thread.plan.push_back({page, write});
  }
}

Page Program::random_page() {
  return used_pages(stage_.dice.below(kExtents)).first + stage_.dice.below(kUsedPerExtent);
}

bool Program::allowed(Access access) const {
  const Extent extent = extent_of(access.page);
  const bool being_discarded = (drop_ && drop_->pages.contains(access.page)) ||
                               (call_ && call_->kind != channel::Call::commit &&
                                call_->kind != channel::Call::flush && call_->pages.contains(access.page));
  return process_.committed[extent] && used_pages(extent).contains(access.page) && !being_discarded &&
         (!access.write || process_.channel().writable.test(access.page));
}

// False if the thread has to wait.
bool Program::perform(Access access, Thread& thread) {
  const Page page = access.page;
  const Memory::Touch touch = process_.memory.touch(page, access.write, thread.actor);
  if (touch == Memory::Touch::blocked) {
    thread.asleep = true;
    thread.may_await_room |= access.write && process_.promises.may_lack_room(process_);
    thread.waiting_since = std::min(thread.waiting_since, stage_.now());
    process_.bells.on_fault();
    return false;
  }
  if (touch == Memory::Touch::bus_error) {
    process_.promises.on_bus_error(process_, page);
    return true;
  }
  process_.promises.on_read(process_, page);
  if (access.write) {
    if (thread.waiting_since != kNever) process_.promises.check_room(process_, extent_of(page));
    const uint64_t word = stage_.dice.chance(0.03) ? 0 : stage_.dice.next();
    if (word % 8 == 1) return true;  // It writes what was there.
    process_.latest[page] = process_.memory[page].word = word;
    process_.beyond_saving[page] = false;
  }
  return true;
}

void Program::hint(Page page, bool write) {
  channel::Hints& hints = process_.channel().hints;
  for (const Page hinted : {page, random_page()}) {
    hints.slots[hints.claimed++ % channel::kHintSlots] = (hinted + 1) | (write ? channel::kHintForWrite : 0);
  }
  process_.bells.on_fault();
}

void Program::pin(Page page) {
  constexpr size_t kMostPinned = 6;
  if (pinned_.size() == kMostPinned) {
    for (const Page pinned : std::exchange(pinned_, {})) process_.memory[pinned].pinned = false;
  }
  if (!process_.memory[page].mapped()) return;
  process_.memory[page].pinned = true;
  pinned_.push_back(page);
}

}  // namespace farfence::sim
