// Real threads on one partition, and on the same few pages. Each is both a thread of the program and a
// worker. The donors lose some replies, and repeat others much later. `scripts/test threads` runs this under
// ThreadSanitizer, so the model has a lock for each page and none for all, which would hide races.
#include <cstring>
#include <future>
#include <thread>

#include "base/dice.h"
#include "host/paging/test_host.h"

namespace farfence::host {
namespace {

using Message = std::vector<std::byte>;

class ManyThreads : public TestHost {
 protected:
  static constexpr Page kPages = 400;  // Of which 256 have frames.

  struct ModelPage {
    std::mutex mutex;
    bool mapped = false;
    bool writable = false;
    uint64_t value = 0;
    uint64_t latest = 0;  // As the program knows it.
    std::atomic<uint32_t> wakes = 0;
    wire::Version version = 0;  // These two are the donors'.
    wire::SealedPage stored{};
  };

  // A worker, with the donors behind its socket.
  class Worker final : Sender {
   public:
    Worker(ManyThreads& test, uint64_t seed) : dice(seed), test_(test) {}

    void serve(std::initializer_list<Fault> faults) { test_.partition_.serve(faults, lane, test_.now()); }

    void take_replies() {
      for (const Message& reply : std::exchange(replies_, {})) {
        if (lossy && dice.chance(0.002)) continue;
        take(reply);
        if (!lossy || !dice.chance(0.2)) continue;
        const Message old = std::exchange(repeats_[dice.below(repeats_.size())], reply);
        if (!old.empty()) take(old);
      }
    }

    // Serves, as the urgent pool would, until `done` says so.
    template <typename Test>
    void work_until(Test done) {
      for (const Instant limit = test_.now() + 60s; !done() && !HasFailure(); std::this_thread::yield()) {
        ASSERT_LT(test_.now(), limit) << "a thread waits for ever";
        take_replies();
        if (test_.faults_wanted_.exchange(false, std::memory_order_relaxed) ||
            test_.partition_.demand_due() <= test_.now())
          serve({});
      }
    }

    Dice dice;
    bool lossy = true;
    Lane lane{*this, 1};

   private:
    void take(const Message& reply) {
      test_.partition_.open_reply(reply, lane);
      test_.partition_.take_reply(lane, test_.now());
    }

    void send(Address /*to*/, Traffic /*traffic*/, Bytes head, Bytes payload) override {
      wire::Reader reader(head);
      wire::Header header = *reader.take<wire::Header>();
      const bool read = header.kind == wire::Kind::read;
      if (!read && header.kind != wire::Kind::write) return;
      if (read) reader.take<wire::Read>();
      header.stamp = kGeneration;
      for (auto items = reader.take<wire::PageItem>(header.count); !items.empty();
           items = items.subspan(header.count)) {
        header.count = std::min(items.size(), wire::kMaxPagesPerMessage);
        answer(header, items.first(header.count), reinterpret_cast<const wire::SealedPage*>(payload.data()));
      }
    }

    void answer(const wire::Header& header, std::span<const wire::PageItem> items,
                const wire::SealedPage* written) {
      wire::Writer reply;
      reply.put(header);
      std::vector<wire::SealedPage> pages;
      for (wire::PageItem item : items) {
        ModelPage& page = test_.pages_[item.offset];
        const std::lock_guard lock(page.mutex);
        if (header.kind == wire::Kind::read) {
          item.version = page.version;
          pages.push_back(page.stored);
        } else if (const wire::SealedPage& contents = *written++; item.version > page.version) {
          page.version = item.version;
          page.stored = contents;
        }
        reply.put(item);
      }
      reply.put_all<wire::SealedPage>(pages);
      replies_.emplace_back(reply.bytes().begin(), reply.bytes().end());
    }

    ManyThreads& test_;
    std::vector<Message> replies_;
    std::array<Message, 64> repeats_;
  };

  ManyThreads() {
    for (Page page = 0; page < kPages; ++page) channel_.writable.set(page, true);
    EXPECT_TRUE(run_->change({.limit_bytes = 1 << 20}, now_));
    cache_->tick(now_);
  }

  [[nodiscard]] Instant now() const { return now_ + (clock_now() - began_); }

  Installed install(PageRange pages, const std::byte* contents, bool writable) override {
    for (Page number = pages.first; number != pages.end(); ++number, contents += kPageBytes) {
      ModelPage& page = pages_[number];
      const std::lock_guard lock(page.mutex);
      EXPECT_FALSE(std::exchange(page.mapped, true)) << "page " << number << " is mapped twice";
      page.writable = writable;
      std::memcpy(&page.value, contents, sizeof page.value);
    }
    wake(pages);
    return {.pages = pages.count};
  }
  bool unprotect(PageRange pages) override {
    for (ModelPage& page : std::span(pages_).subspan(pages.first, pages.count)) {
      const std::lock_guard lock(page.mutex);
      page.writable = true;
    }
    wake(pages);
    return true;
  }
  bool poison(Page page) override {
    if (in_poison_) in_poison_();
    const std::lock_guard lock(pages_[page].mutex);
    EXPECT_TRUE(pages_[page].mapped) << "page " << page << " is poisoned";
    return false;
  }
  void wake(PageRange pages) override {
    for (Page page = pages.first; page < std::min(pages.end(), kPages); ++page) ++pages_[page].wakes;
  }
  void wake_for_faults() override { faults_wanted_.store(true, std::memory_order_relaxed); }

  void touch(Worker& worker, Page number, bool write) {
    for (ModelPage& page = pages_[number]; !HasFailure();) {
      std::unique_lock lock(page.mutex);
      if (page.mapped && (page.writable || !write)) {
        EXPECT_EQ(page.value, page.latest) << "page " << number;
        if (write) page.value = page.latest = worker.dice.next();
        return;
      }
      const Fault fault{.page = number, .write = write, .protection = page.mapped};
      const uint32_t wakes = page.wakes;
      lock.unlock();
      const Fault guess{.page = static_cast<Page>(worker.dice.below(kPages)), .write = write, .nudged = true};
      worker.lossy&& worker.dice.chance(0.3) ? worker.serve({guess, fault}) : worker.serve({fault});
      worker.work_until([&] { return page.wakes != wakes; });
    }
  }

  // Returns what the page held.
  uint64_t unmap(Page number) {
    const std::lock_guard lock(pages_[number].mutex);
    pages_[number].mapped = false;
    return pages_[number].value;
  }

  void carry_out(channel::Order& order) {
    const uint32_t issued = order.issued;
    if (order.done == issued) return;
    auto* ordered = order.pages.begin();
    for (const auto& [action, pages] : std::span(order.steps).first(order.step_count)) {
      for (Page page = pages.first; page != pages.end(); ++page) {
        const uint64_t value = unmap(page);
        if (action == channel::Action::move)
          std::memcpy(channel_.outbox[ordered->slot].data(), &value, sizeof value);
        if (action == channel::Action::discard) continue;
        ordered++->outcome = channel::Outcome::gone;
        evicted_.fetch_add(1, std::memory_order_relaxed);
      }
    }
    order.done = issued;
  }

  void discard(Worker& worker, PageRange pages) {
    channel_.holds.all_access[0] = pages;
    channel_.mailbox.call = channel::Call::discard;
    channel_.mailbox.pages = pages;
    ++channel_.mailbox.asked;
    worker.work_until([&] { return channel_.mailbox.answered == channel_.mailbox.asked; });
    for (ModelPage& page : std::span(pages_).subspan(pages.first, pages.count)) {
      const std::lock_guard lock(page.mutex);
      EXPECT_FALSE(page.mapped) << "a page has outlasted its discard";
      page.latest = 0;
    }
    channel_.holds.all_access[0] = PageRange{};
    if (channel_.holds.awaited.exchange(false)) wake(pages);
  }

  // As the process does by itself. See channel::Drops.
  void drop(Page number) {
    channel::Drops& drops = channel_.drops;
    auto turn = channel::Drops::Turn::nobody;
    if (!drops.turn.compare_exchange_strong(turn, channel::Drops::Turn::process)) return;
    const auto is_settled = [](const channel::Order& order) { return order.settled == order.issued; };
    if (std::ranges::all_of(channel_.orders, is_settled) && channel_.resident.test(number)) {
      const std::lock_guard lock(pages_[number].mutex);
      pages_[number].mapped = false;
      pages_[number].latest = 0;
      drops.ranges[drops.listed % channel::kDropSlots] = {number, 1};
      ++drops.listed;
    }
    drops.turn = channel::Drops::Turn::nobody;
  }

  void keep_up(const std::stop_token& stop, bool evicts) {
    for (Worker worker(*this, evicts ? 100 : 101); !stop.stop_requested();
         std::this_thread::sleep_for(20us)) {
      partition_.maintain(worker.lane, now());
      worker.take_replies();
      EXPECT_LE(member_.frames->held(), member_.frames->allowance());
      if (evicts) std::ranges::for_each(channel_.orders, [&](channel::Order& order) { carry_out(order); });
    }
  }

  void run_program(unsigned thread) {
    constexpr int kTouches = 20'000;
    Worker worker(*this, thread);
    const Instant end = now() + 3s;  // On a starved machine, it does fewer.
    for (int step = 0; step < kTouches && now() < end && !HasFailure(); ++step) {
      // Half of the time it goes where another thread has just gone, or to the next page.
      auto page = static_cast<Page>(worker.dice.below(kPages));
      if (worker.dice.chance(0.5)) page = (last_touched_.load(std::memory_order_relaxed) + page % 2) % kPages;
      last_touched_.store(page, std::memory_order_relaxed);
      touch(worker, page, worker.dice.chance(0.3));
      if (thread == 0 && step % 16 == 0) discard(worker, {page, 1});
      if (thread == 1 && step % 16 == 0) drop(page);
    }
    worker.lossy = false;
    worker.take_replies();
  }

  void run_all() {
    constexpr unsigned kThreads = 6;
    const std::jthread evictor([this](const std::stop_token& stop) { keep_up(stop, true); });
    const std::jthread upkeep([this](const std::stop_token& stop) { keep_up(stop, false); });
    std::vector<std::jthread> threads;
    for (unsigned thread = 0; thread < kThreads; ++thread)
      threads.emplace_back([this, thread] { run_program(thread); });
    threads.clear();
    Worker reader(*this, kThreads);
    for (Page page = 0; page < kPages; ++page) touch(reader, page, false);
  }

  const Instant began_ = clock_now();
  std::vector<ModelPage> pages_{kPages};
  std::atomic<Page> last_touched_ = 0;
  std::atomic<bool> faults_wanted_ = false;
  std::atomic<uint64_t> evicted_ = 0;
  std::function<void()> in_poison_;
  Partition partition_{parts_, {}, false, now_};
};

TEST_F(ManyThreads, OfAServiceReadTheirLatestWrites) {
  terms_.latency_class = true;
  run_all();
  EXPECT_GT(partition_.report().pages_read, 0);
}

TEST_F(ManyThreads, OfABatchRunReadTheirLatestWrites) {
  run_all();
  EXPECT_GT(partition_.report().pages_read, 0);
}

// Its quota is full, so only the floor keeps its pages, while faults change the counts of those.
TEST_F(ManyThreads, LoseNoPageOfAReservation) {
  constexpr uint64_t kReserved = kPages - 32;
  static_assert(eviction_floor(kReserved) == kPages);
  constexpr PageRange kComingAndGoing{0, 16};
  ASSERT_TRUE(
      run_->change({.reserve_bytes = kReserved * kPageBytes, .limit_bytes = kReserved * kPageBytes}, now_));
  terms_.latency_class = true;
  const std::jthread evictor([this](const std::stop_token& stop) {
    for (Worker worker(*this, 1); !stop.stop_requested(); std::this_thread::yield()) {
      partition_.maintain(worker.lane, now());
      worker.take_replies();
      for (channel::Order& order : channel_.orders) carry_out(order);
    }
  });
  Worker program(*this, 0);
  for (Page page = 0; page < kPages; ++page) touch(program, page, false);
  for (const Instant end = now() + 500ms; now() < end;) {
    discard(program, kComingAndGoing);
    for (Page page = 0; page < kComingAndGoing.end(); ++page) touch(program, page, false);
  }
  EXPECT_EQ(evicted_, 0);
}

TEST_F(ManyThreads, HavePlainFaultsServedWhileTheLockIsHeld) {
  constexpr Page kMapped = 0, kStored = 100, kFresh = 200;
  std::array<std::byte, kPageBytes> contents{std::byte{7}};
  PageSealer(replicas_.record.key).seal(kStored, 1, contents.data(), pages_[kStored].stored);
  replicas_.record.extents[0].written = true;
  replicas_.record.versions[kStored] = pages_[kStored].version = 1;
  pages_[kStored].latest = 7;
  Worker holder(*this, 0);
  Worker other(*this, 1);
  holder.lossy = other.lossy = false;
  touch(holder, kMapped, false);
  member_.frames->ask(kPages);

  std::future<void> faults;
  in_poison_ = [&] {
    ASSERT_TRUE(partition_.is_locked());
    faults = std::async(std::launch::async, [&] {
      for (const Fault fault : {Fault{kStored}, {kStored, true, true}, {kFresh, true}}) {
        partition_.serve({&fault, 1}, other.lane, now_);
        other.take_replies();
      }
    });
    EXPECT_EQ(faults.wait_for(10s), std::future_status::ready);
    for (const Page page : {kStored, kFresh}) EXPECT_TRUE(channel_.unprotected.test(page)) << page;
  };
  holder.serve({{.page = kMapped}});  // An old report, which is tested under the lock.
  faults.get();
  EXPECT_EQ(pages_[kStored].value, 7);
}

}  // namespace
}  // namespace farfence::host
