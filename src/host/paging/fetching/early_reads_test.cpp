// When a read that no donor answers is asked of the other copy.
#include "host/paging/test_host.h"

namespace farfence::host {
namespace {

class EarlyRead : public TestHost, Sender {
 protected:
  EarlyRead() {
    replicas_.record.extents[0].written = true;
    replicas_.record.versions[kPage] = 1;
    for (int read = 0; read < 1000; ++read) fleet_.time_read(read % 2, now_ - 1s, now_ - 1s + 30us, true);
  }

  // Returns the donors that were asked until then.
  std::vector<uint32_t> miss_and_wait(Duration time) {
    Partition partition(parts_, {}, false, now_);
    Lane lane(*this, 1);
    partition.serve({{Fault{.page = kPage}}}, lane, now_);
    for (Instant now = now_; now <= now_ + time; now += 10us) {
      if (partition.demand_due() <= now) partition.serve({}, lane, now);
    }
    return asked_;
  }

  void send(Address to, Traffic /*traffic*/, Bytes head, Bytes /*payload*/) override {
    if (wire::header_of(head).kind == wire::Kind::read) asked_.push_back(to.port);
  }

  static constexpr Page kPage = 500;
  std::vector<uint32_t> asked_;
};

TEST_F(EarlyRead, GoesOnceToTheOtherCopyAndBlamesNobody) {
  terms_.latency_class = true;
  const std::vector<uint32_t> asked = miss_and_wait(600us);
  ASSERT_EQ(asked.size(), 2);
  EXPECT_NE(asked[0], asked[1]);
  for (const uint32_t donor : asked) EXPECT_EQ(fleet_.reluctance_to_read(donor), 0);
}

TEST_F(EarlyRead, WaitsForTwiceTheUsualTimeAtLeast) {
  terms_.latency_class = true;
  EXPECT_EQ(miss_and_wait(60us).size(), 1);
}

TEST_F(EarlyRead, SparesADonorThatIsLate) {
  terms_.latency_class = true;
  fleet_.note_late(0);
  EXPECT_EQ(miss_and_wait(600us), std::vector<uint32_t>{1});
}

TEST_F(EarlyRead, IsNotForBatchWork) {
  terms_.latency_class = false;
  EXPECT_EQ(miss_and_wait(600us).size(), 1);
}

}  // namespace
}  // namespace farfence::host
