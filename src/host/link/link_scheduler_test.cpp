#include "host/link/link_scheduler.h"

#include <gtest/gtest.h>

namespace farfence::host {
namespace {

// Of one batch flow, in ten seconds, on a donor that allows this host 10,000 pages a second.
double batch_pages_a_second(bool beside_a_service) {
  constexpr size_t kPages = 4;
  LinkScheduler link(25'000'000'000);
  link.set_credit(Direction::out, 0, 40'000);
  const Instant start{1h};
  Instant service = beside_a_service ? start : kNever;
  size_t pages = 0;
  for (Instant batch = start; batch < start + 10s;) {
    const bool services_turn = service < batch;
    Instant& turn = services_turn ? service : batch;
    turn = std::max(turn, link.book(Direction::out, 0, kPages, 0, services_turn, turn));
    pages += services_turn ? 0 : kPages;
  }
  return static_cast<double>(pages) / 10;
}

TEST(LinkScheduler, TheBatchClassKeepsATenthOfWhatServicesOverdraw) {
  EXPECT_NEAR(batch_pages_a_second(false), 10'000, 300);
  EXPECT_NEAR(batch_pages_a_second(true), 1000, 50);
}

}  // namespace
}  // namespace farfence::host
