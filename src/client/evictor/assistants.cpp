#include "client/evictor/assistants.h"

#include <sys/prctl.h>

#include "client/evictor/doorbell.h"
#include "client/evictor/order_steps.h"
#include "client/os/kernel_files.h"

namespace farfence::client {
namespace {

// A burst of orders, as for a scan's next batch, is over sooner.
constexpr uint64_t kTicksOfQueueing = 3'000 * kTicksPerMicrosecond;
// An assistant ends after a period in which it has worked less than a quarter of the time.
constexpr uint64_t kPeriodTicks = 50'000 * kTicksPerMicrosecond;
constexpr timespec kPeriod{.tv_sec = 0, .tv_nsec = 50'000'000};
constexpr uint32_t kStarting = ~0U;

constinit Word evictors_id = 0;

// Orders share a test until they have so many pages, or their moves would take about as long as it does.
constexpr size_t kPagesForTest = 384;
constexpr uint64_t kTicksForTest = 1'000 * kTicksPerMicrosecond;

bool has_moves(const channel::Order& order) { return count_steps(channel::Action::move, order) != 0; }
bool has_only_drops(const channel::Order& order) { return pages_if_only(channel::Action::drop, order) != 0; }
bool is_any(const channel::Order& /*order*/) { return true; }

// Not libc's clone, which sets errno. The new thread has this one's registers.
template <typename Self>
long start_thread(int flags, std::byte* stack_end, Word& thread_id, void (*work)(Self*, uint32_t), Self* self,
                  uint32_t number) {
  long result = SYS_clone;
  register auto* r10 asm("r10") = &thread_id;
  register auto* r12 asm("r12") = work;
  register auto* r13 asm("r13") = self;
  asm volatile(
      "syscall; test %%rax, %%rax; jnz 1f;"
      "xor %%ebp, %%ebp; mov %%r13, %%rdi; mov %%ebx, %%esi; call *%%r12;"
      "mov %[exit], %%eax; xor %%edi, %%edi; syscall; ud2; 1:"
      : "+a"(result)
      : "D"(long{flags}), "S"(stack_end), "b"(number), "r"(r10), "r"(r12), "r"(r13), [exit] "i"(SYS_exit)
      : "rcx", "r11", "memory");
  return result;
}

}  // namespace

// A child of fork inherits this object, and none of the threads.
void Assistants::open(channel::Channel& channel, int doorbell, int clone_flags) {
  evictors_id = sys(SYS_gettid);
  channel_ = &channel;
  doorbell_ = doorbell;
  clone_flags_ = clone_flags;
  own_status_ = open_in(AT_FDCWD, "/proc/thread-self/status");
  start_one_at_ = 0;
  starting_ = threads_moving_ = 0;
  stopped_ = dismissed_ = false;
  for (std::atomic<uint64_t>& claimed : claimed_) claimed = 0;
  for (Word& thread_id : thread_ids_) thread_id = 0;
}

std::optional<uint64_t> Assistants::status_number(const char* label) const {
  Text status(own_status_);
  return status.skip_past(label) ? status.number() : std::nullopt;
}

bool Assistants::carry_out_order() {
  const std::optional<uint32_t> order = claim_next();
  if (!order && !oldest_waiting(is_any)) {
    start_one_at_ = 0;
  } else if (oldest_waiting(is_any) && __rdtsc() >= start_one_at_) {
    if (start_one_at_ != 0) start_one();
    start_one_at_ = __rdtsc() + kTicksOfQueueing;
  }
  if (!order) return false;
  if (thread_ids_[PageRemover::kReturner - 1] == 0 && has_moves(channel_->orders[*order]) &&
      has_faulted_lately())
    start(PageRemover::kReturner);
  carry_out(*order, 0);
  return true;
}

void Assistants::stop_starting() {
  stopped_ = true;
  await_start();
}

bool Assistants::is_one_or_the_evictor(uint64_t thread_id) const {
  const auto includes = [&](uint64_t id) {
    return std::ranges::any_of(thread_ids_, [&](uint32_t assistant) { return assistant == id; });
  };
  if (includes(kStarting)) await_start();
  return thread_id != 0 && (thread_id == evictors_id || includes(thread_id));
}

void Assistants::await_start() const {
  while (const uint32_t starting = starting_) sleep_while(starting_, starting);
}

// A process that pauses needs only one, to drop pages during the other thread's test.
bool Assistants::is_of_use(uint32_t assistant) const { return assistant == 1 || !channel_->pause.wanted; }

void Assistants::start_one() {
  const auto index =
      static_cast<uint32_t>(std::find(thread_ids_.begin(), thread_ids_.end(), 0U) - thread_ids_.begin());
  if (index + 1 < PageRemover::kReturner && is_of_use(index + 1)) start(index + 1);
}

void Assistants::start(uint32_t evictor) {
  const WordLock lock(starting_);
  const bool stages_pages = evictor != PageRemover::kReturner || channel_->removals.reported;
  if (stopped_ || may_have_new_filter() || (stages_pages && !remover_.prepare_for(evictor))) return;
  const uint32_t index = evictor - 1;
  thread_ids_[index] = kStarting;
  const long thread =
      start_thread(clone_flags_, stacks_[index].end(), thread_ids_[index], run, this, evictor);
  uint32_t starting = kStarting;  // Unless it has gone already.
  thread_ids_[index].compare_exchange_strong(starting, static_cast<uint32_t>(std::max(thread, 0L)));
}

void Assistants::dismiss() {
  for (const Word& thread_id : thread_ids_) {
    if (thread_id != 0 && !dismissed_.exchange(true)) {
      ring_evictors(*channel_);
      ring_returner(*channel_);
    }
    while (const uint32_t living = thread_id) sleep_while(thread_id, living);
  }
  dismissed_ = false;
}

std::optional<uint32_t> Assistants::oldest_waiting(const auto& is_wanted) const {
  std::optional<uint32_t> oldest;
  for (uint32_t order = 0; order < channel::kOrders; ++order) {
    const uint64_t issued = channel_->orders[order].issued;
    if (issued == claimed_[order] || !is_wanted(channel_->orders[order])) continue;
    if (!oldest || issued < channel_->orders[*oldest].issued) oldest = order;
  }
  return oldest;
}

// Its place may have been given a later order meanwhile, so it looks again.
std::optional<uint32_t> Assistants::claim_order(const auto& is_wanted) {
  while (const std::optional<uint32_t> order = oldest_waiting(is_wanted)) {
    uint64_t claimed = claimed_[*order];
    const uint64_t issued = channel_->orders[*order].issued;
    if (claimed != issued && is_wanted(channel_->orders[*order]) &&
        claimed_[*order].compare_exchange_strong(claimed, issued))
      return order;
  }
  return std::nullopt;
}

// In a process that pauses, dirty pages gather while some are tested, and then share the next pause and test.
std::optional<uint32_t> Assistants::claim_next() {
  const bool gathers = channel_->pause.wanted && threads_moving_ != 0;
  return claim_order([&](const channel::Order& order) { return !gathers || !has_moves(order); });
}

void Assistants::carry_out(uint32_t first, uint32_t evictor) {
  std::array<channel::Order*, channel::kOrders> orders{&channel_->orders[first]};
  size_t count = 1;
  const uint32_t moving = has_moves(*orders[0]) ? 1 : 0;
  threads_moving_ += moving;
  const uint64_t ticks_for_move = remover_.pauses().ticks_for_move();
  size_t pages = pages_if_only(channel::Action::move, *orders[0]);
  size_t steps = orders[0]->step_count;
  const auto fits = [&](const channel::Order& order) {
    const size_t more = pages_if_only(channel::Action::move, order);
    return more != 0 && pages + more <= kPagesForTest &&
           (channel_->pause.wanted || (steps + order.step_count) * ticks_for_move <= kTicksForTest);
  };
  for (std::optional<uint32_t> next; pages != 0 && (next = claim_order(fits)); ++count) {
    orders[count] = &channel_->orders[*next];
    pages += pages_if_only(channel::Action::move, *orders[count]);
    steps += orders[count]->step_count;
  }
  remover_.carry_out(*channel_, std::span(orders).first(count), evictor);
  if (moving != 0) has_moved_ = true;
  threads_moving_ -= moving;
  for (channel::Order* order : std::span(orders).first(count))
    order->done = claimed_[order - channel_->orders.data()].load();
  ring_doorbell(doorbell_);
}

void Assistants::run(Assistants* self, uint32_t evictor) {
  sys(SYS_prctl, PR_SET_NAME, "farfence-assist");
  evictor == PageRemover::kReturner ? self->hear_wishes() : self->assist(evictor);
}

// The daemon tells by its processor time whether a process without faults is asleep, which it cannot while
// there are further threads. Probes make pages leave such a process too, so that gets no returner.
bool Assistants::has_faulted_lately() {
  constexpr uint64_t kLately = 1'000'000 * kTicksPerMicrosecond;
  const uint64_t faults = channel_->statistics.faults;
  if (faults_seen_.exchange(faults) != faults) faults_seen_at_ = __rdtsc();
  return __rdtsc() < faults_seen_at_ + kLately;
}

// It has little else to do, so the kernel lets it run soon after it is woken.
void Assistants::hear_wishes() {
  channel::Channel& channel = *channel_;
  channel.wanted.returner = static_cast<int>(sys(SYS_gettid));
  for (uint32_t bell = channel.wanted.bell; !dismissed_; bell = channel.wanted.bell) {
    remover_.return_wanted(channel);
    if (const std::optional<uint32_t> order = claim_order(has_only_drops)) {
      carry_out(*order, PageRemover::kReturner);
    } else if (!sleep_while(channel.wanted.bell, bell, &kPeriod) && threads_moving_ == 0 &&
               (!has_moved_.exchange(false) || !has_faulted_lately())) {
      break;
    }
  }
  channel.wanted.returner = 0;
}

// It never spins, since a running thread is interrupted for each of the others' flushes.
void Assistants::assist(uint32_t evictor) {
  channel::Channel& channel = *channel_;
  ++channel.assistants;
  for (uint64_t worked = kPeriodTicks; worked >= kPeriodTicks / 4;) {
    worked = 0;
    for (const uint64_t end = __rdtsc() + kPeriodTicks; __rdtsc() < end;) {
      const uint32_t bell = channel.evictor_bell;
      if (dismissed_ || !is_of_use(evictor)) break;
      if (const std::optional<uint32_t> order = claim_next()) {
        const uint64_t began = __rdtsc();
        carry_out(*order, evictor);
        worked += __rdtsc() - began;
      } else {
        sleep_while(channel.evictor_bell, bell, &kPeriod);
      }
    }
  }
  --channel.assistants;
  ring_evictors(channel);  // Orders may have gathered for it.
}

}  // namespace farfence::client
