// Only the preload library of `farfence run --look-ahead` has this folder.
#include "client/look_ahead/looker.h"
#include "client/look_ahead/translation.h"
#include "client/os/fatal_calls.h"
#include "client/preload/nudges.h"
#include "client/preload/tried_filters.h"

namespace farfence::client::look {
namespace {

bool take_turn(LookedAt& place) {
  uint32_t turns = place.turns;
  return turns % 2 == 0 && place.turns.compare_exchange_strong(turns, turns + 1);
}

// A thread tries its last one first, which has copies of its stack. Otherwise it takes the first that is
// free, so a process has only as many as have ever been needed at once.
LookedAt* take_place(LookTable& table) {
  [[gnu::tls_model("initial-exec")]] static constinit thread_local uint32_t last = 0;
  if (last < table.used && take_turn(table.looks[last])) return &table.looks[last];
  for (uint32_t index = 0; index < table.looks.size(); ++index) {
    if (!take_turn(table.looks[index])) continue;
    for (uint32_t used = table.used; used <= index && !table.used.compare_exchange_weak(used, index + 1);)
      continue;
    return &table.looks[last = index];
  }
  return nullptr;
}

// After one failure, the process makes do with those that it has.
Looker* looker_of(LookedAt& place) {
  if (place.buffers == nullptr && may_map_code) {
    place.buffers = Looker::make(place);
    if (place.buffers == nullptr) may_map_code = false;
  }
  return static_cast<Looker*>(place.buffers);
}

void look_ahead(const ucontext_t& interrupted) {
  const Attachment* const attachment = current_attachment();
  if (attachment == nullptr) return;
  const channel::Channel& channel = attachment->host.evictor.channel();
  if (!channel.looks.wanted || !channel.ends.both_have(channel::kLooks) || channel.hints.polling == 0) return;
  LookedAt* const place = take_place(*farfence_process_8.looks);
  if (place == nullptr) return;
  if (Looker* const looker =
          is_any_fatal({SYS_move_pages, SYS_process_vm_readv, SYS_madvise}) ? nullptr : looker_of(*place))
    looker->look(*attachment, interrupted);
  ++place->turns;
}

uint64_t count_tried_filters(char** environment) {
  for (; *environment != nullptr; ++environment) {
    const char* rest = after(kTriedFiltersVariable, *environment);
    if (rest != nullptr && *rest++ == '=') return number_from([&] { return *rest++; }).value_or(0);
  }
  return 0;
}

const char* obstacle(char** environment) {
  if (!has_right_decoder()) return "it brings another version of Zydis";
  if (count_foreign_filters() != count_tried_filters(environment))
    return "it has inherited a seccomp filter from within its run";
  const long table = map_local(sizeof(LookTable), {MADV_WIPEONFORK});
  if (table < 0) return "it has no memory for that";
  farfence_process_8.looks = reinterpret_cast<LookTable*>(table);
  return nullptr;
}

// After the preload's own, since this is linked later.
[[gnu::constructor]] void start_looking(int /*count*/, char** arguments, char** environment) {
  if (const char* const reason = obstacle(environment)) {
    complain({arguments[0] != nullptr ? arguments[0] : "", " does not look ahead, since ", reason});
  } else {
    work_while_waiting = look_ahead;
  }
}

}  // namespace
}  // namespace farfence::client::look
