#pragma once

#include "host/link/retries.h"
#include "host/link/send_limit.h"

namespace farfence::host {

// Bounds the reads that are sent again, though a thread waits for each. Safe for any thread.
//
// A donor earns them by answers that were needed, and loses them by answers for pages that had come already.
// So reads that are lost are repeated at once, and a prompt donor stands in for a late one. But a donor that
// is late itself gets about one for every eight reads that it serves.
//
// A full link both delays reads and drops them. So reads that are *overdue* have a further share, of one in
// four.
//
// An *early* read guesses that a donor has lost its core, so one of its two answers is needless in any case.
// These have an account of their own, for the whole host, which allows one for every six reads.
class SecondReads {
 public:
  // It writes nothing while no read is repeated.
  void on_answer(DonorIndex donor, bool was_needed) {
    if (was_needed) {
      add(debts_[donor].timely, -kEarned);
      add(debts_[donor].overdue, -1);
      add(early_debt_, -1);
    } else if (needless_expected_.load(std::memory_order_relaxed) != 0) {
      add(needless_expected_, -1);
    } else {
      add(debts_[donor].timely, kForfeited);
    }
  }

  [[nodiscard]] bool take(DonorIndex donor, Repeat repeat, Instant now) {
    if (repeat == Repeat::early) return take_early();
    return borrow(debts_[donor].timely, 1) ||
           (repeat == Repeat::overdue &&
            (borrow(debts_[donor].overdue, kAnswersForOverdue) || unearned_.take(donor, kBurst, now)));
  }

 private:
  static constexpr int kEarned = 3;
  static constexpr int kForfeited = 23;
  static constexpr int kAnswersForOverdue = 4;
  static constexpr int kAnswersForEarly = 6;
  static constexpr int kReadsInAdvance = 64;
  static constexpr int kMostDebt = 16384;  // A queue gives its needless answers all together.
  static constexpr SendLimit::Burst kBurst{.each = 8, .all = 64};

  struct Debts {
    std::atomic<int> timely = 0;
    std::atomic<int> overdue = 0;
  };

  static void add(std::atomic<int>& debt, int change) {
    const int before = debt.load(std::memory_order_relaxed);
    const int after = std::clamp(before + change, 0, kMostDebt);
    if (after != before) debt.store(after, std::memory_order_relaxed);
  }
  static bool borrow(std::atomic<int>& debt, int price) {
    if (debt.load(std::memory_order_relaxed) >= kReadsInAdvance * price) return false;
    add(debt, price);
    return true;
  }

  bool take_early() {
    if (!borrow(early_debt_, kAnswersForEarly)) return false;
    if (needless_expected_.load(std::memory_order_relaxed) < kReadsInAdvance) add(needless_expected_, 1);
    return true;
  }

  std::atomic<int> early_debt_ = 0;
  std::atomic<int> needless_expected_ = 0;
  std::vector<Debts> debts_{kMaxDonors};
  SendLimit unearned_{{.each = 50ms, .all = 5ms}};
};

}  // namespace farfence::host
