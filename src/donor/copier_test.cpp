#include "donor/copier.h"

#include <gtest/gtest.h>

#include <latch>

#include "donor/joining.h"
#include "donor/store/memory_medium.h"
#include "donor/test_pages.h"

namespace farfence::donor {
namespace {

using wire::CopyId;

constexpr CallerId kHost{1};

struct DeafListener : net::Listener {
  struct Port : net::ListenerPort {
    std::optional<net::Request> receive() override { return std::nullopt; }
    void reply(const net::ReturnPath& /*path*/, Bytes /*head*/, Bytes /*payload*/) override {}
    [[nodiscard]] int fd() const override { return -1; }
    [[nodiscard]] Instant next_due() const override { return kNever; }
  };

  [[nodiscard]] Address address() const override { return {}; }
  [[nodiscard]] size_t sockets(Traffic /*traffic*/) const override { return 1; }
  Result<> use_sockets(Traffic /*traffic*/, size_t /*count*/) override { return {}; }
  std::unique_ptr<net::ListenerPort> open_port_at(Traffic /*traffic*/, size_t /*socket*/) override {
    return std::make_unique<Port>();
  }
};

class CopierTest : public testing::Test {
 protected:
  CopierTest() { join_host(*store, kHost, {}, 1); }

  // The id's tens are its process.
  void grant(CopyId copy, CopyId clone_of) {
    wire::GrantItem item{.copy = copy, .clone_of = clone_of};
    store->grant(kHost, {(1 + copy / 10) * wire::kTicketsOfProcess, wire::kFullCeiling}, {&item, 1});
  }

  bool defer(const std::vector<CopyId>& copies) {
    wire::Writer writer;
    writer.put(wire::Header{
        .kind = wire::Kind::write, .count = static_cast<uint16_t>(copies.size()), .id = copies[0]});
    for (const CopyId copy : copies) writer.put(wire::PageItem{.copy = copy, .version = 2});
    return copier.defer({.caller = kHost, .message = writer.bytes()});
  }

  MemoryMedium medium{40};
  std::unique_ptr<Store> store = Store::open(medium, {40, 1, 1});
  DeafListener listener;
  std::latch all_sent{1};
  std::latch all_served{3};
  std::vector<uint64_t> served;
  Copier copier{*store, listener, 1, [this](net::ListenerPort& /*port*/, const net::Request& request) {
                  all_sent.wait();
                  served.push_back(wire::header_of(request.message).id);
                  all_served.count_down();
                }};
};

TEST_F(CopierTest, OnlyClonesWaitAndProcessesTakeTurns) {
  grant(1, 0);
  wire::PageItem item{.copy = 1, .version = 1};
  wire::SealedPage page = make_page(1);
  store->write(kHost, {&item, 1}, {&page, 1});
  EXPECT_FALSE(defer({1}));

  for (const CopyId clone : {10, 20, 21, 22, 30}) grant(clone, 1);
  EXPECT_TRUE(defer({10}) && defer({20, 21, 22}) && defer({30}));
  all_sent.count_down();
  all_served.wait();
  EXPECT_EQ(served, (std::vector<uint64_t>{10, 30, 20}));

  EXPECT_FALSE(defer({1, 10, 20, 21, 22, 30}));
  item.copy = 22;
  store->read(kHost, 0, item, page);
  EXPECT_EQ(item.status, wire::Status::ok);
}

}  // namespace
}  // namespace farfence::donor
