#include "host/replicas/copy_register.h"

namespace farfence::host {

void CopyRegister::remove(wire::CopyId copy) {
  wanted_.erase(copy);
  unwanted_.push_back(copy);
}

void CopyRegister::on_count(size_t held) {
  if (held > wanted_.size() + unwanted_.size()) list_after_ = 0;
}

void CopyRegister::on_list(std::span<const wire::CopyId> held) {
  for (const wire::CopyId copy : held) {
    if (!wanted_.contains(copy)) unwanted_.push_back(copy);
  }
  if (held.size() == wire::kMaxCopiesPerMessage) list_after_ = held.back();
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
}

}  // namespace farfence::host
