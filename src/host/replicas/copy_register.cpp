#include "host/replicas/copy_register.h"

namespace farfence::host {

void CopyRegister::remove(wire::CopyId copy) {
  wanted_.erase(copy);
  unwanted_.push_back(copy);
  if (wire::is_rescue(copy)) dismissed_rescues_.insert(copy);
}

void CopyRegister::on_count(size_t held) {
  if (held > wanted_.size() + unwanted_.size()) list_after_ = 0;
}

void CopyRegister::on_list(std::span<const wire::CopyId> held) {
  for (const wire::CopyId copy : held) {
    if (wire::is_rescue(copy) ? dismissed_rescues_.contains(copy) : !wanted_.contains(copy))
      unwanted_.push_back(copy);
  }
  if (held.size() == wire::kMaxCopiesPerMessage) list_after_ = held.back();
}

void CopyRegister::on_rescues_taken(uint64_t generation, uint64_t count, Instant asked_at) {
  if (listing_.generation != generation || listing_.count != count) {
    listing_ = {.generation = generation, .count = count, .done = count == 0};
    ++last_request_;
  }
  listing_.asked_at = asked_at;
  listing_.due = !listing_.done;
  if (listing_.done) rescues_known_at_ = asked_at;
}

std::vector<wire::Holding> CopyRegister::on_rescues(uint64_t request, std::span<const wire::Holding> held) {
  std::vector<wire::Holding> found;
  if (request != last_request_) return found;
  ++last_request_;
  for (const wire::Holding& rescue : held) {
    if (rescue.copy / wire::kFirstRescue != 1 || dismissed_rescues_.contains(rescue.copy)) continue;
    if (wanted_.insert(rescue.copy).second) found.push_back(rescue);
  }
  listing_.done = held.size() < wire::kMaxTicketsPerMessage;
  listing_.due = !listing_.done;
  if (listing_.done) {
    rescues_known_at_ = listing_.asked_at;
  } else {
    listing_.after = held.back().copy;
  }
  return found;
}

void CopyRegister::send(Address donor, Outgoing& outgoing, Instant now) {
  constexpr Duration kPatience = 500ms;
  for (std::span<const wire::CopyId> rest = unwanted_; !rest.empty();) {
    const auto batch = rest.first(std::min(rest.size(), wire::kMaxCopiesPerMessage));
    const wire::Header header{.kind = wire::Kind::free, .count = static_cast<uint16_t>(batch.size())};
    outgoing.add(donor, Traffic::bulk, header).put_all(batch);
    rest = rest.subspan(batch.size());
    freed_by_ = now + kPatience;
  }
  unwanted_.clear();
  if (list_after_)
    outgoing.add(donor, Traffic::bulk, {.kind = wire::Kind::list}).put(wire::List{*list_after_});
  list_after_.reset();
  if (std::exchange(listing_.due, false)) {
    outgoing.add(donor, Traffic::bulk, {.kind = wire::Kind::list_rescues, .id = last_request_})
        .put(wire::List{listing_.after});
  }
}

}  // namespace farfence::host
