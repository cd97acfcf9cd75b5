// Feeds one donor a series of requests, replies, pauses, restarts and damage to its store.

#include "base/fuzz_input.h"
#include "donor/donor.h"
#include "donor/store/memory_medium.h"
#include "donor/test_pages.h"
#include "wire/test_releases.h"

namespace farfence::donor {
namespace {

using wire::Kind;

constexpr uint32_t kCapacity = 6;

class Session : Sender, Responder {
 public:
  Session(MemoryMedium& medium, FuzzInput& input) : medium_(medium), input_(input) { restart(); }

  void step() {
    switch (small(5)) {
      case 0:
        now_ += input_.take<uint16_t>() * 50us;
        break;
      case 1:
        if (const auto pages = medium_.used_pages(); !pages.empty())
          pages[small(255) % pages.size()][small(255)] ^= std::byte{1};
        if (small(1) == 1) restart();
        break;
      case 2:
        donor_->on_reply(pulled_from_, mangle(make_reply()), now_);
        break;
      default:
        request();
    }
    donor_->tick(now_, *this, *this);
  }

 private:
  void send(Address to, Traffic /*traffic*/, Bytes head, Bytes /*payload*/) override {
    if (wire::header_of(head).kind != Kind::read) return;
    pulled_from_ = to;
    pull_.assign(head.begin(), head.end());
  }

  void reply(const net::ReturnPath& /*path*/, Bytes head, Bytes payload) override {
    FARFENCE_CHECK(head.size() >= sizeof(wire::Header) && head.size() + payload.size() <= kMaxMessageBytes);
    ++replies_;
  }

  void restart() {
    donor_.reset();
    store_.reset();
    store_ = Store::open(medium_, {kCapacity, 1, 1});
    donor_ =
        std::make_unique<Donor>(DonorConfig{.address = {1, 1}, .link_bits_per_second = 1 << 30}, *store_);
  }

  uint16_t small(uint8_t most = 3) { return input_.up_to(most); }

  void request() {
    const Bytes message = mangle(make_request());
    const size_t before = replies_;
    net::Request request{{static_cast<uint8_t>(small(1))}, {}, message};
    request.lacks_admission = small(7) == 1;
    donor_->handle(request, Traffic::bulk, now_, *this);
    wire::Reader reader(message);
    FARFENCE_CHECK(replies_ == before + reader.take<wire::Header>(1).size());
    FARFENCE_CHECK(store_->committed_extents() <= kCapacity);
  }

  // Well formed, and about a few copies, so that requests meet. Otherwise no page would pass its checksum.
  Bytes make_request() {
    const wire::Header header{.kind = static_cast<Kind>(small(static_cast<uint8_t>(Kind::audit))),
                              .count = small(),
                              .id = small(),
                              .stamp = small()};
    writer_.clear().put(header);
    const auto repeat = [&](auto make) {
      for (int i = 0; i < header.count; ++i) writer_.put(make());
    };
    const wire::Version version = small();
    const auto page_item = [&] {
      return wire::PageItem{.copy = small(9), .version = version, .offset = small()};
    };
    if (header.kind == Kind::heartbeat) {
      writer_.put(wire::Heartbeat{
          .listens_at = {1, small()}, .role = wire::Role{small(1)}, .leaving = small(1), .home = small(1)});
    } else if (header.kind == Kind::grant) {
      writer_.put(wire::Grant{small(), wire::kFullCeiling});
      repeat([&] { return wire::GrantItem{small(9), small(9)}; });
    } else if (header.kind == Kind::read) {
      writer_.put(wire::Read{{}, small()});
      repeat(page_item);
    } else if (header.kind == Kind::write) {
      repeat(page_item);
      repeat([&] { return make_page(version); });
    } else if (header.kind == Kind::sync) {
      writer_.put(wire::Sync{.copy = small(9),
                             .rank = static_cast<wire::SyncRank>(small(wire::kSyncRanks)),
                             .sources = {{{{1, 2}, small()}, {{1, 3}, small()}}},
                             .wanted = {small(), small(), small()}});
    } else if (header.kind == Kind::audit) {
      writer_.put(wire::Audit{small(), wire::Depth{small(2)}});
      repeat([&] { return wire::AuditItem{small(9), {small(15)}}; });
    } else if (header.kind == Kind::offer) {
      writer_.put(wire::Absentee{.id = {static_cast<uint8_t>(small())}, .home = small()});
      writer_.put(wire::Offer{{1, 2}, small(), small(), small(1), {small(), small(), small()}});
    } else if (header.kind == Kind::survey) {
      writer_.put(wire::Absentee{.id = {static_cast<uint8_t>(small())}, .home = small()});
      repeat([&] { return uint64_t{small()}; });
    } else if (header.kind == Kind::free) {
      repeat([&] { return wire::FreeItem{small(9)}; });
    } else {
      repeat([&] { return wire::CopyId{small(9)}; });
    }
    return writer_.bytes();
  }

  // Answers the last pull.
  Bytes make_reply() {
    wire::Reader pull(pull_);
    const auto* header = pull.take<wire::Header>();
    if (header == nullptr) return writer_.clear().put(wire::Header{}).put(wire::DonorInfo{}).bytes();
    pull.take<wire::Read>();
    const auto items = pull.take<wire::PageItem>(header->count);
    writer_.clear().put(*header).put_all(items);
    for (const wire::PageItem& item : items) writer_.put(make_page(item.version));
    return writer_.bytes();
  }

  Bytes mangle(Bytes message) {
    mangled_ = wire::with_parts_resized(message, std::array{0, 0, 1, -1}[small()]);
    for (int changes = small(); changes > 0; --changes) {
      mangled_[small(255) % mangled_.size()] = static_cast<std::byte>(small(255));
    }
    if (small(15) == 15) mangled_.resize(input_.take<uint16_t>() % kMaxMessageBytes);
    mangled_.shrink_to_fit();
    return mangled_;
  }

  MemoryMedium& medium_;
  FuzzInput& input_;
  std::unique_ptr<Store> store_;
  std::unique_ptr<Donor> donor_;
  Instant now_ = Instant() + 1h;
  size_t replies_ = 0;
  Address pulled_from_;
  std::vector<std::byte> pull_;
  std::vector<std::byte> mangled_;
  wire::Writer writer_;
};

}  // namespace
}  // namespace farfence::donor

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  static farfence::donor::MemoryMedium medium(farfence::donor::kCapacity);
  medium.wipe();
  farfence::FuzzInput input(data, size);
  farfence::donor::Session session(medium, input);
  while (!input.empty()) session.step();
  return 0;
}
