#include "host/fleet/copy_register.h"

#include <algorithm>

namespace farfence::host {
namespace {

// From the donor's last heartbeat before the keepers were asked. It is too short for a whole rescue.
constexpr Duration kWordLasts = wire::kHostAwayAfter / 2;
constexpr Duration kFreePatience = 500ms;
constexpr Duration kListPatience = 200ms;
constexpr Duration kTimeToJudgeStrays = 100ms;

}  // namespace

wire::FreeItem CopyRegister::order_to_free(wire::CopyId copy) const {
  return {.copy = copy, .deadline = clock_ + kWordLasts};
}

void CopyRegister::disown(wire::CopyId copy) {
  known_.erase(copy);
  listing_wanted_ = true;
}

void CopyRegister::queue_free(const wire::FreeItem& item) {
  known_.erase(item.copy);
  frees_.push_back(item);
  if (listing_) listing_->freed.insert(item.copy);
}

void CopyRegister::part_with(wire::CopyId copy, const Keepers& keepers, uint64_t request) {
  partings_.push_back({order_to_free(copy), keepers, request});
}

void CopyRegister::settle_partings(absl::FunctionRef<Word(const Keeper&, uint64_t)> word_of) {
  std::erase_if(partings_, [&](const Parting& parting) {
    bool awaited = false;
    for (const Keeper& keeper : parting.keepers) {
      const Word word = word_of(keeper, parting.request);
      if (word == Word::failed) {
        disown(parting.item.copy);
        return true;
      }
      awaited |= word == Word::awaited;
    }
    if (awaited) return false;
    queue_free(parting.item);
    return true;
  });
}

void CopyRegister::on_heartbeat(const wire::DonorInfo& info, uint64_t generation) {
  clock_ = info.clock;
  std::erase_if(frees_, [&](const wire::FreeItem& item) { return item.deadline < clock_; });
  if (std::exchange(generation_, generation) != generation) rescues_ = 0;
  listing_wanted_ |= std::exchange(rescues_, info.callers_rescues) != info.callers_rescues;
  listing_wanted_ |= !listing_ && info.callers_copies > known_.size() + frees_.size();
}

std::vector<wire::Holding> CopyRegister::on_list(uint64_t request, std::span<const wire::Holding> held,
                                                 Instant now) {
  std::vector<wire::Holding> strays;
  if (!listing_ || listing_->request != request) return strays;
  for (const wire::Holding& holding : held) {
    if (!listing_->freed.contains(holding.copy) && known_.insert(holding.copy).second)
      strays.push_back(holding);
  }
  if (!strays.empty()) freed_by_ = std::max(freed_by_, now + kTimeToJudgeStrays);
  if (held.size() < wire::kMaxTicketsPerMessage) {
    listed_since_ = std::exchange(listing_, std::nullopt)->since;
  } else {
    listing_ = Listing{.since = listing_->since, .after = held.back().copy};
  }
  return strays;
}

bool CopyRegister::has_listed_since(uint64_t request) {
  if (listed_since_ > request) return true;
  listing_wanted_ |= !listing_ || listing_->since <= request;
  return false;
}

Instant CopyRegister::send(Address donor, Outgoing& outgoing, uint64_t& last_request, Instant now) {
  send_frees(donor, outgoing, last_request, now);
  if (!listing_ && std::exchange(listing_wanted_, false))
    listing_ = Listing{.since = partings_.empty() ? ++last_request : partings_.front().request};
  if (!listing_) return kNever;
  if (listing_->request == 0) {
    listing_->request = ++last_request;
    listing_->freed.clear();
  }
  if (now >= listing_->due) {
    outgoing.add(donor, Traffic::bulk, {.kind = wire::Kind::list, .id = listing_->request})
        .put(wire::List{listing_->after});
    listing_->sendings.add(now);
    listing_->due = now + kListPatience + listing_->sendings.backoff();
  }
  return listing_->due;
}

void CopyRegister::send_frees(Address donor, Outgoing& outgoing, uint64_t& last_request, Instant now) {
  for (std::span<const wire::FreeItem> rest = frees_; !rest.empty();) {
    const auto batch = rest.first(std::min(rest.size(), wire::kMaxCopiesPerMessage));
    const wire::Header header{
        .kind = wire::Kind::free, .count = static_cast<uint16_t>(batch.size()), .id = ++last_request};
    outgoing.add(donor, Traffic::bulk, header).put_all(batch);
    rest = rest.subspan(batch.size());
    freed_by_ = now + kFreePatience;
  }
  frees_.clear();
}

Instant CopyRegister::freed_by() const {
  return frees_.empty() && partings_.empty() && !listing_wanted_ && !listing_ ? freed_by_ : kNever;
}

}  // namespace farfence::host
