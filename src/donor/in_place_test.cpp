// Pages that go to their host straight from the store.
#include "donor/test_donors.h"
#include "wire/short_pages.h"

namespace farfence::donor {
namespace {

class InPlace : public DonorTest, Responder {
 protected:
  InPlace() { fill(0, 1, 0, 2); }

  // Of the first page of copy 1. For each reply: the version of the page if that is whole, and otherwise
  // zero.
  std::vector<Version> answers_to(const wire::Read& read) {
    wire::Writer writer;
    writer.put(wire::Header{.kind = Kind::read, .count = 1, .stamp = incarnation})
        .put(read)
        .put(PageItem{.copy = 1});
    nodes[0]->donor.handle({caller, {}, writer.bytes()}, Traffic::urgent, now, *this);
    return std::exchange(answers_, {});
  }

  void damage_page() { layout::View(nodes[0]->medium).body(0).pages[0][9] ^= std::byte{1}; }

  Store& store = *nodes[0]->store;
  std::function<void()> while_sending = [] {};

 private:
  void reply(const net::ReturnPath& /*path*/, Bytes head, Bytes payload) override {
    const Message message = join(head, payload);
    const Version version = body_of<PageItem>(message).version;
    wire::Reader reader(message);
    const auto* page = reader.take<wire::SealedPage>();
    answers_.push_back(page != nullptr && is_page(*page, version) ? version : 0);
  }

  void reply_in_parts(const net::ReturnPath& path, Bytes head, std::span<const Bytes> parts) override {
    const Message kept = join(head, {});  // This thread may build other replies meanwhile.
    while_sending();
    Responder::reply_in_parts(path, kept, parts);
  }

  std::vector<Version> answers_;
};

TEST_F(InPlace, AReadThatAWriteToreIsAnsweredAgain) {
  EXPECT_EQ(answers_to({}), std::vector<Version>{1});
  while_sending = [&] { write(0, 1, 0, 7); };
  EXPECT_EQ(answers_to({}), (std::vector<Version>{0, 7}));
  EXPECT_EQ(store.damaged_pages(), 0);
}

TEST_F(InPlace, AReadThatAClonesWriteToreIsAnsweredAgain) {
  ask(0, Kind::grant, 1, wire::Grant{kTicket, wire::kFullCeiling}, wire::GrantItem{.copy = 2, .clone_of = 1});
  while_sending = [&] {
    write(0, 1, 1, 7);
    write(0, 2, 0, 8);
  };
  EXPECT_EQ(answers_to({}), (std::vector<Version>{0, 1}));
}

TEST_F(InPlace, RoomThatIsBeingSentGoesToNoOtherCopy) {
  while_sending = [&] {
    store.free({caller, 1});
    fill(0, 2, 0, 0);
    write(0, 2, 0, 7);
  };
  EXPECT_EQ(answers_to({}), std::vector<Version>{1});
}

TEST_F(InPlace, DamageIsFoundAndNamedWhenTheHostAsksAgain) {
  const uint64_t generation = store.generation(caller);
  damage_page();
  answers_to({});
  EXPECT_EQ(store.damaged_pages(), 0);
  answers_to({.checked = 1});
  EXPECT_EQ(store.damaged_pages(), 1);
  EXPECT_NE(store.generation(caller), generation);
}

TEST_F(InPlace, AShortPageIsStoredWholeAndSentShortIfAsked) {
  constexpr size_t kBlank = 100 * wire::kBlockBytes;
  wire::SealedPage page = make_page(7);
  std::fill_n(page.ciphertext.begin(), kBlank, std::byte{});
  page.checksum = page_checksum(page, 7);
  PageItem item{.copy = 1, .version = 7};
  const Bytes sent = wire::shorten(page, item);
  const auto status_of_write = [&](Bytes payload) {
    wire::Writer head;
    head.put(wire::Header{.kind = Kind::write, .count = 1, .stamp = incarnation}).put(item);
    nodes[0]->donor.handle({caller, {.to = {1, kHostPort}}, join(head.bytes(), payload)}, Traffic::bulk, now,
                           *nodes[0]);
    return header_of(std::exchange(replies, {}).at(0)).status;
  };
  EXPECT_EQ(status_of_write(sent.first(sent.size() - 8)), Status::malformed);
  EXPECT_EQ(status_of_write(layout::bytes_of(page)), Status::malformed);
  EXPECT_EQ(status_of_write(sent), Status::ok);

  for (const uint64_t checked : {0, 1}) {
    for (const uint64_t may_shorten : {0, 1}) {
      const Message reply = ask(0, Kind::read, 1, wire::Read{.checked = checked, .may_shorten = may_shorten},
                                PageItem{.copy = 1});
      EXPECT_EQ(body_of<PageItem>(reply).omitted_blocks, may_shorten * 100);
      EXPECT_TRUE(std::ranges::equal(wire::Reader(reply).rest(),
                                     layout::bytes_of(page).subspan(may_shorten * kBlank)));
    }
  }
}

TEST_F(InPlace, APullIsAlwaysChecked) {
  damage_page();
  EXPECT_EQ(read(0, 1, 0, {caller, kTicket}).status, Status::no_such_page);
}

}  // namespace
}  // namespace farfence::donor
