#include "client/orphans.h"

namespace farfence::client {
namespace {

void bring_in(const Arena& arena, const volatile char* text) {
  if (arena.page_of(reinterpret_cast<uintptr_t>(text)) >= kArenaPages) return;
  while (*text != '\0') ++text;
}

}  // namespace

void stop_if_orphaned(const Attachment& attachment, const SystemCall& call) {
  if (sys(SYS_getpid) == attachment.host.evictor.process_id()) return;
  // Any wait for a daemon happens here, and not in the kernel after the check.
  const auto arguments = std::span(call.arguments).subspan(path_index_of(call));
  bring_in(attachment.arena, reinterpret_cast<const char*>(arguments[0]));
  for (const uint64_t address : arguments.subspan(1, 2)) {
    for (auto* list = reinterpret_cast<char* const*>(address); list != nullptr && *list != nullptr; ++list)
      bring_in(attachment.arena, *list);
  }
  if (attachment.host.evictor.has_ended())
    stop_program({"not starting a program, since the process whose far memory describes it has ended"});
}

}  // namespace farfence::client
