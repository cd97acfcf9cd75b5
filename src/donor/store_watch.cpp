#include "donor/store_watch.h"

#include <spdlog/spdlog.h>
#include <sys/eventfd.h>

#include "base/thread_room.h"
#include "net/waiter.h"

namespace farfence::donor {

StoreWatch::StoreWatch(std::filesystem::path path, TmpfsMedium& medium, Store& store, int signal_fd)
    : path_(std::move(path)), medium_(medium), store_(store), halt_(eventfd(0, EFD_CLOEXEC)) {
  FARFENCE_CHECK(halt_);
  thread_ = std::jthread([this, signal_fd](const std::stop_token& stop) {
    constexpr Duration kBetweenLooks = 250ms;
    begin_thread("donor-watch");
    while (!stop.stop_requested() && !must_move() && !medium_.make_room_for_overflow() &&
           net::wait_readable({signal_fd}, clock_now() + kBetweenLooks) == 0) {
    }
    eventfd_write(halt_.get(), 1);
  });
}

bool StoreWatch::must_move() {
  if (successor_) return true;
  if (!medium_.is_at(path_) && medium_.link_at(path_))
    spdlog::warn("the store {} was renamed while in use; it has that name again", path_.string());
  if (!medium_.is_at(path_)) {
    auto successor = medium_.make_successor(path_);
    if (!successor) {
      if (std::exchange(gave_up_, true)) return false;
      spdlog::error("the store {} has left its path, and cannot be written back: {}; draining this donor",
                    path_.string(), successor.error());
      store_.set_stranded(true);
      return false;
    }
    spdlog::warn("the store {} was deleted, replaced or unmounted while in use; writing it back",
                 path_.string());
    successor_ = std::move(*successor);
  }
  gave_up_ = false;
  store_.set_stranded(false);
  return static_cast<bool>(successor_);
}

Result<> StoreWatch::save() {
  thread_ = {};
  store_.prepare_to_close();
  return must_move() ? medium_.move_to(std::move(successor_)) : medium_.take_in_overflow();
}

}  // namespace farfence::donor
