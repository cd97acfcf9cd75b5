#include "host/paging/partition/lost_pages.h"

#include <spdlog/spdlog.h>

namespace farfence::host {

void LostPages::relied_on(Extent extent, ExtentVersions& versions) const {
  context_.table.relied_on(extent, versions);
}

void LostPages::lose(Page page, wire::Version version) {
  context_.gate.close();
  PageTable& table = context_.table;
  table.originals.forget(extent_of(page));
  const PageState state = table.state(page);
  if (table.version(page) != version || is_mapped_dirty(state) || state == PageState::moving ||
      state == PageState::outbox) {
    return;
  }
  if (is_mapped(state)) {  // The one copy left is here, so it is written back like any change.
    // The next daemon goes by the kernel's protection. If that cannot be lifted now, repair comes back.
    const bool held = context_.channel.holds.stop(page, /*write=*/true);
    if (context_.channel.holds.forking) context_.sole_copy_under_fork = true;
    if (held || context_.frozen() || is_in_call(state) || !context_.space.unprotect({page, 1})) return;
    table.set_state(page, state == PageState::clean ? PageState::dirty : PageState::stuck_dirty);
    return;
  }
  if (table.lost() == 0)
    spdlog::error("pages are lost: every donor that held them says that it has them no more");
  table.set_version(page, kLostVersion);
  context_.run.on_lost_page();
  if (state == PageState::loading) loader_.cancel(page);
}

}  // namespace farfence::host
