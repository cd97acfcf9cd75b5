#include "sim/page_books.h"

#include "host/paging/page_table.h"
#include "sim/engine/violation.h"
#include "sim/model/program.h"
#include "sim/nodes/daemon.h"

namespace farfence::sim {
namespace {

using host::PageState;

// As the next daemon would judge it.
bool is_guarded(const Process& process, Page page) {
  const channel::Channel& channel = process.channel();
  return channel.guarded.test(page) && (process.record->fork != 0 || channel.guarded_as_parent);
}

// Null if nothing is wrong.
const char* flaw_in(Process& process, Page page, PageState state) {
  Frame& frame = process.memory[page];
  if (state == PageState::loading && process.channel().resident.test(page))
    return "is loaded, though its process may drop it";
  if (frame.state == Frame::State::writable)
    return state == PageState::clean || state == PageState::stuck_clean ? "is clean, but unprotected"
                                                                        : nullptr;
  if (!frame.mapped() || (!host::is_mapped_dirty(state) && state != PageState::moving)) return nullptr;
  frame.was_writable = true;
  return is_guarded(process, page) || process.record->versions[page] >= host::kLostMark
             ? nullptr
             : "is dirty, but neither unprotected nor guarded";
}

}  // namespace

void check_page_books(const Service& service) {
  Process& process = service.process();
  const host::PageTable& table = service.partition().table();
  for (Extent extent = 0; extent < kExtents; ++extent) {
    const PageRange pages = used_pages(extent);
    for (Page page = pages.first; table.holds_any(extent) && page < pages.end(); ++page) {
      const PageState state = table.state(page);
      if (const char* flaw = state != PageState::absent ? flaw_in(process, page, state) : nullptr)
        throw Violation(fmt::format("books: page {} of {} {}", page, process.name, flaw));
    }
  }
}

}  // namespace farfence::sim
