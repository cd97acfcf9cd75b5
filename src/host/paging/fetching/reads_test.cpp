#include "host/paging/fetching/reads.h"

#include "host/paging/test_host.h"

namespace farfence::host {
namespace {

class BatchOfReads : public TestHost, Sender {
 protected:
  using Messages = std::vector<std::pair<uint32_t, uint16_t>>;  // The donor, and how many pages.

  // All are of one extent, which the first two donors have.
  Messages messages_for(Page pages) {
    PlainContext context(parts_);
    for (uint32_t port = 0; port < kDonors; ++port) context.addresses.push_back({1, port});
    Reads reads(context);
    for (Page page = 0; page < pages; ++page)
      reads.add(reads.spread_over(context.routes.best_to_read(0)), page);
    Lane lane(*this, 1);
    reads.compose(lane);
    lane.outgoing.flush(*this);
    return std::exchange(sent_, {});
  }

 private:
  void send(Address to, Traffic /*traffic*/, Bytes head, Bytes /*payload*/) override {
    sent_.emplace_back(to.port, wire::header_of(head).count);
  }

  Messages sent_;
};

TEST_F(BatchOfReads, AFewPagesShareOneMessage) { EXPECT_EQ(messages_for(4).size(), 1U); }

TEST_F(BatchOfReads, MoreAreSpreadOverBothCopiesInEqualMessages) {
  EXPECT_EQ(messages_for(16), (Messages{{0, 8}, {1, 8}}));
  EXPECT_EQ(messages_for(40), (Messages{{0, 10}, {0, 10}, {1, 10}, {1, 10}}));
}

}  // namespace
}  // namespace farfence::host
