#include "client/look_ahead/code.h"

#include "client/look_ahead/translation.h"

namespace farfence::client::look {

uint32_t Code::find(uintptr_t address, Machine& machine) {
  Entry& entry = entry_for(address);
  if (entry.link != 0 || is_full()) return entry.link;
  machine.jumps_left = 0;
  const size_t count =
      translate(address, machine.memory, std::span(ops_).subspan(last_op_ + 1).first<kPieceOps>());
  if (count == 0) return 0;
  entry = {address, last_op_ + 1};
  ++entry_count_;
  last_op_ += count;
  return entry.link;
}

Op* Code::translate_in_place_of(Op& last, Machine& machine) {
  if (&last != &ops_[last_op_] || entry_for(last.constant).link != 0) return nullptr;
  --last_op_;
  Op* const target = at(find(last.constant, machine));
  if (target == nullptr) ++last_op_;
  return target;
}

bool Code::is_full() const { return last_op_ + kPieceOps >= kMostOps || entry_count_ >= entries_.size() / 2; }

void Code::clear() {
  entries_.fill({});
  entry_count_ = 0;
  last_op_ = 0;
}

Code::Entry& Code::entry_for(uintptr_t address) {
  constexpr uint64_t kGoldenRatio = 0x9e3779b97f4a7c15;
  size_t place = (address * kGoldenRatio) >> (64 - kEntryBits);
  while (entries_[place].link != 0 && entries_[place].address != address)
    place = (place + 1) % entries_.size();
  return entries_[place];
}

}  // namespace farfence::client::look
