#include "sim/nodes/donor_node.h"

#include "crypto/page_seal.h"

namespace farfence::sim {
namespace {

namespace layout = donor::layout;

// Runs follow each other, so they share media, and spare the kernel mapping the same pages afresh.
donor::MemoryMedium& medium_of(NodeId node) {
  static std::map<NodeId, donor::MemoryMedium> media;
  return media.try_emplace(node, kLargestCapacity).first->second;
}

}  // namespace

DonorNode::Running::Running(DonorNode& node)
    : store(donor::Store::open(node.medium_, {.capacity_extents = node.plan_.capacity_extents,
                                              .identity = node.stage_.dice.next(),
                                              .first_generation = node.stage_.dice.next()})),
      donor({.name = Name::from(node.name_),
             .failure_domain = Name::from(std::to_string(node.plan_.domain)),
             .address = node.address(),
             .seeds = kSeeds,
             .link_bits_per_second = 25'000'000'000,
             .frees_ended_boots = node.plan_.id % 2 == 0,
             .members = node.members_},
            *store),
      keeper(node.stage_.schedule, node.stage_.dice, [&node] { return node.keep(); }),
      port(node.stage_.network, node.plan_.id, keeper) {
  keeper.wake();
}

DonorNode::DonorNode(Stage& stage, const Plan& plan,
                     std::function<void(const wire::Header&, wire::Reader)> after_request)
    : stage_(stage),
      plan_(plan),
      name_(fmt::format("donor{}", plan.id)),
      after_request_(std::move(after_request)),
      medium_(medium_of(plan.id)) {
  stage.network.listen(plan.id,
                       [this](const net::Request& request, Traffic traffic) { arrive(request, traffic); });
  wipe();
  start();
}

void DonorNode::start() {
  last_life = stage_.now() - std::exchange(started_at, stage_.now());
  if (running_) return;
  running_ = std::make_unique<Running>(*this);
}

bool DonorNode::knows(const DonorNode& other) const {
  return running_ && std::ranges::count(running_->donor.report().donors, other.address(),
                                        &donor::Directory::Entry::address) != 0;
}

bool DonorNode::is_earlier_boot(const CallerId& owner) const {
  return owner != stage_.network.caller_of(owner[0] - 1);
}

bool DonorNode::knows_an_earlier_boot() const {
  return running_ && std::ranges::any_of(running_->store->owners(),
                                         [&](const auto& owner) { return is_earlier_boot(owner.id); });
}

void DonorNode::forget_earlier_boots() {
  if (!running_) return;
  for (const donor::OwnerSummary& owner : running_->store->owners()) {
    if (is_earlier_boot(owner.id)) running_->donor.forget_host(owner.id, stage_.now());
  }
}

void DonorNode::arrive(const net::Request& request, Traffic traffic) {
  constexpr Duration kSlowByte = 400ns;  // 20 Mbit/s.
  constexpr Duration kLongestQueue = 100ms;
  if (hindrance_ == Hindrance::bulk_port_closed && traffic == Traffic::bulk) return;
  if (hindrance_ == Hindrance::large_messages_lost && request.message.size() > 1500) return;
  if (hindrance_ != Hindrance::slow_link) return receive(request, traffic);
  if (link_free_at_ > stage_.now() + kLongestQueue) return;
  link_free_at_ = std::max(link_free_at_, stage_.now()) + kSlowByte * std::ssize(request.message);
  receive_at(link_free_at_, request, traffic);
}

void DonorNode::receive_at(Instant when, const net::Request& request, Traffic traffic) {
  stage_.schedule.at(
      when, [this, request, traffic, kept = Message(request.message.begin(), request.message.end())] {
        receive({request.caller, request.path, kept}, traffic);
      });
}

void DonorNode::receive(const net::Request& request, Traffic traffic) {
  if (!running_) return;
  if (stage_.now() < paused_until) return receive_at(paused_until, request, traffic);
  if (traffic == Traffic::bulk && running_->streams.add(request, stage_.now()))
    return running_->keeper.wake();
  if (running_->donor.handle(request, traffic, stage_.now(), *this)) running_->keeper.wake();
  wire::Reader reader(request.message);
  const wire::Header& header = *reader.take<wire::Header>();
  after_request_(header, reader);
  if (header.kind == wire::Kind::grant || header.kind == wire::Kind::free || header.kind == wire::Kind::offer)
    check_room_taken();
}

void DonorNode::check_room_taken() const {
  const auto records =
      std::ranges::count_if(std::span(&view_.copy(0), view_.records()),
                            [](const layout::CopyRecord& record) { return record.check != 0; });
  require(records == store()->committed_extents(), "books: {} counts {} copies, and has records of {}", name_,
          store()->committed_extents(), records);
}

Instant DonorNode::keep() {
  if (stage_.now() < paused_until) return paused_until;
  for (const auto& [from, message] : running_->port.take_replies()) {
    running_->donor.on_reply(from, message, stage_.now());
  }
  while (const auto read = running_->streams.take(stage_.now()))
    running_->donor.handle(*read, Traffic::bulk, stage_.now(), *this);
  return std::min(running_->donor.tick(stage_.now(), running_->port, *this), running_->streams.next_due());
}

void DonorNode::reply(const net::ReturnPath& path, Bytes head, Bytes payload) {
  if (stage_.donors_echo) echo_last_answer(path, head, payload);
  stage_.network.reply(plan_.id, path, head, payload);
}

// Its pages are genuine, so only their versions give them away.
void DonorNode::echo_last_answer(const net::ReturnPath& path, Bytes head, Bytes payload) {
  wire::Reader reader(head);
  if (reader.take<wire::Header>()->kind != wire::Kind::read) return;
  const auto* page = reader.take<wire::PageItem>();
  if (page == nullptr || page->status != wire::Status::ok) return;
  Message& last = last_answers_[{path.session, page->copy, page->offset}];
  if (!last.empty()) stage_.network.reply(plan_.id, path, last, {});
  last.assign(head.begin(), head.end());
  last.insert(last.end(), payload.begin(), payload.end());
}

void DonorNode::wipe() {
  medium_.wipe();
  snapshot_.clear();
}

void DonorNode::corrupt_anything() {
  const double share = stage_.dice.chance(0.5) ? 0.02 : 0.3;
  for (std::byte* page : medium_.used_pages()) {
    if (!stage_.dice.chance(share)) continue;
    std::memset(page + stage_.dice.below(kPageBytes / 2), stage_.dice.chance(0.5) ? 0 : 0xa5,
                stage_.dice.below(kPageBytes / 2));
  }
  const uint64_t choice = stage_.dice.below(10);
  if (choice == 0 || choice == 1) view_.front().header.identity = 0;
  if (choice == 0 || choice == 2) view_.front().spare_header.identity = 0;
  snapshot_.clear();
}

void DonorNode::corrupt_pages() {
  const bool spares_labels = stage_.dice.chance(0.6);  // The donor can then name the copies.
  for (uint32_t slot = 0; slot < view_.slots(); ++slot) {
    if (view_.copy(slot).check == 0 || body_of(view_.copy(slot)) == nullptr || stage_.dice.chance(0.5))
      continue;
    layout::Body& body = view_.body(view_.copy(slot).tenancy().body);
    for (uint32_t offset = 0; offset < kExtentPages; ++offset) {
      if (body.labels[offset].version == 0 || !stage_.dice.chance(0.1)) continue;
      if (spares_labels || stage_.dice.chance(0.7)) {
        body.pages[offset][stage_.dice.below(kPageBytes)] ^= std::byte{1};
      } else {
        body.labels[offset].version = stage_.dice.chance(0.5) ? 0 : stage_.dice.next();
      }
    }
  }
  snapshot_.clear();
}

void DonorNode::forge_pages() {
  for (uint32_t slot = 0; slot < view_.slots(); ++slot) {
    if (view_.copy(slot).check == 0 || body_of(view_.copy(slot)) == nullptr) continue;
    layout::Body& body = view_.body(view_.copy(slot).tenancy().body);
    for (uint32_t offset = 0; offset < kExtentPages; ++offset) {
      layout::PageLabel& label = body.labels[offset];
      if (label.version == 0 || !stage_.dice.chance(0.3)) continue;
      const auto checksum = [&] { return page_checksum({body.pages[offset], label.seal}, label.version); };
      label.placed_checksum -= checksum();
      body.pages[offset][stage_.dice.below(kPageBytes)] ^= std::byte{1};
      label.placed_checksum += checksum();
    }
  }
}

void DonorNode::take_snapshot() {
  const std::vector<std::byte*> pages = medium_.used_pages();
  snapshot_.resize(pages.size());
  auto saved = snapshot_.begin();
  for (std::byte* page : pages) {
    saved->first = page;
    std::memcpy(saved++->second.data(), page, kPageBytes);
  }
}

void DonorNode::roll_back() {
  medium_.wipe();
  for (const auto& [page, contents] : std::exchange(snapshot_, {})) {
    std::memcpy(page, contents.data(), kPageBytes);
  }
}

void DonorNode::roll_back_some_bodies() {
  for (uint32_t slot = 0; slot < view_.slots(); ++slot) {
    const layout::CopyRecord& copy = view_.copy(slot);
    if (copy.check == 0 || body_of(copy) == nullptr || stage_.dice.chance(0.5)) continue;
    layout::Body& body = view_.body(copy.tenancy().body);
    body.labels = {};
    const std::byte* const first = layout::bytes_of(body).data();
    for (const auto& [page, contents] : snapshot_) {
      if (page >= first && page < first + sizeof body) std::memcpy(page, contents.data(), kPageBytes);
    }
  }
  snapshot_.clear();
}

template <typename Test>
DonorNode::Records DonorNode::find_records(NodeId host, Test test) const {
  Records found;
  for (const layout::CopyRecord& record :
       std::span(&view_.copy(0), std::max(kLargestCapacity, view_.records()))) {
    if (test(record) && record.owner == stage_.network.caller_of(host) && layout::is_intact(record)) {
      found.push_back(&record);
    }
  }
  return !found.empty() && layout::intact_header(view_.front()) ? found : Records();
}

DonorNode::Records DonorNode::find_copy(NodeId host, wire::CopyId copy) const {
  return find_records(host, [&](const auto& record) { return record.copy == copy; });
}

DonorNode::Records DonorNode::find_ticket(NodeId host, uint64_t ticket) const {
  return find_records(host, [&](const auto& record) { return record.ticket == ticket; });
}

const layout::Body* DonorNode::body_of(const layout::CopyRecord& copy) const {
  return copy.tenancy().body < view_.slots() ? &view_.body(copy.tenancy().body) : nullptr;
}

}  // namespace farfence::sim
