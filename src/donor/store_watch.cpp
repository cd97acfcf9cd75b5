#include "donor/store_watch.h"

#include <spdlog/spdlog.h>
#include <sys/eventfd.h>

#include "base/thread_room.h"
#include "net/waiter.h"

namespace farfence::donor {
namespace {

// Whatever cannot be put at its path is with the keeper.
Result<> keep_findable(const TmpfsMedium& medium, uint64_t identity, Keeper& keeper) {
  const Result<> named = medium.keep_names(identity);
  if (named) {
    keeper.let_go();
  } else if (const Result<> held = keeper.hold(medium.open_unlocked()); !held) {
    spdlog::error("the store has no keeper, so a kill would lose it: {}", held.error());
  }
  return named;
}

}  // namespace

StoreWatch::StoreWatch(std::filesystem::path path, TmpfsMedium& medium, Store& store, Keeper& keeper,
                       int signal_fd)
    : path_(std::move(path)),
      medium_(medium),
      store_(store),
      keeper_(keeper),
      halt_(eventfd(0, EFD_CLOEXEC)) {
  FARFENCE_CHECK(halt_);
  thread_ = std::jthread([this, signal_fd](const std::stop_token& stop) {
    constexpr Duration kBetweenLooks = 250ms;
    begin_thread("donor-watch");
    while (!stop.stop_requested() && !has_successor() &&
           net::wait_readable({signal_fd}, clock_now() + kBetweenLooks) == 0) {
    }
    eventfd_write(halt_.get(), 1);
  });
}

bool StoreWatch::has_successor() {
  Result<> findable = keep_findable(medium_, store_.identity(), keeper_);
  if (!findable)
    findable = medium_.make_successor(store_.identity()).map([&](Fd made) { successor_ = std::move(made); });
  if (successor_) spdlog::warn("the store {} has left its path; copying it there", path_.string());
  if (!std::exchange(stranded_, !findable) && stranded_) {
    spdlog::error("the store {} has left its path, and cannot be put back: {}; draining this donor",
                  path_.string(), findable.error());
  }
  store_.set_stranded(stranded_);
  return static_cast<bool>(successor_);
}

Result<> StoreWatch::save() {
  thread_ = {};
  store_.prepare_to_close();
  if (successor_) return medium_.change_to(std::move(successor_), store_.identity());
  return {};
}

Result<> leave_store_at_its_path(TmpfsMedium& medium, Keeper& keeper) {
  const uint64_t identity = layout::View(medium).front().header.identity;
  while (!keep_findable(medium, identity, keeper)) FARFENCE_TRY(medium.leave_at_path(identity));
  return {};
}

}  // namespace farfence::donor
