#pragma once

#include <thread>

#include "donor/store/store.h"
#include "donor/store/tmpfs_medium.h"

namespace farfence::donor {

// Says when the donor must stop serving: at a signal, or to save a store whose path no longer leads to it,
// or the rest of one. Hosts count on such a store's copies, but they would not outlast the daemon.
class StoreWatch {
 public:
  StoreWatch(std::filesystem::path path, TmpfsMedium& medium, Store& store, int signal_fd);

  // Readable from then on.
  [[nodiscard]] int halt_fd() const { return halt_.get(); }
  // Once nothing serves from the store, leaves it whole in the medium. It must then be opened again.
  Result<> save();

 private:
  bool must_move();

  const std::filesystem::path path_;
  TmpfsMedium& medium_;
  Store& store_;
  Fd halt_;
  Fd successor_;
  bool gave_up_ = false;
  std::jthread thread_;
};

}  // namespace farfence::donor
