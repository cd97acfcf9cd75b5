#include "host/paging/fetching/read_back.h"

#include "host/paging/test_host.h"

namespace farfence::host {
namespace {

class Patrol : public TestHost, protected Sender, protected StoredPages {
 protected:
  void send(Address /*to*/, Traffic /*traffic*/, Bytes /*head*/, Bytes /*payload*/) override {}
  void relied_on(Extent /*extent*/, ExtentVersions& /*versions*/) const override {}
  void lose(Page /*page*/, wire::Version /*version*/) override { ADD_FAILURE(); }
};

// No donor answers, so a copy that the patrol has come to stays unread.
TEST_F(Patrol, ComesToEveryExtentInADayAndAHalfThoughTheDaemonRestartsEachHour) {
  for (Extent extent = 0; extent < kExtents; ++extent) {
    replicas_.record.extents[extent].written = true;
    replicas_.record.versions[size_t{extent} * kExtentPages] = 1;
  }
  Context context(parts_);
  for (Instant now = now_; now <= now_ + 36h; now += 1h) {
    Lane lane(*this, 1);
    ReadBack(context, *this).step(lane, now);
  }
  const ExtentMap& map = replicas_.map;
  for (Extent extent = 0; extent < kExtents; ++extent) {
    for (const Copy& copy : map.copies(extent)) EXPECT_TRUE(map.unread(extent, copy.id())[0]) << extent;
  }
}

}  // namespace
}  // namespace farfence::host
