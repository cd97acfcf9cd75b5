#pragma once

#include <thread>

#include "donor/keeper.h"
#include "donor/store/store.h"
#include "donor/store/tmpfs_medium.h"

namespace farfence::donor {

// Keeps a store at its path, since hosts count on copies that would otherwise not outlast the daemon. If it
// cannot, a keeper holds it, and the donor drains. Says when the donor must stop serving: at a signal, or for
// the store to be copied.
class StoreWatch {
 public:
  StoreWatch(std::filesystem::path path, TmpfsMedium& medium, Store& store, Keeper& keeper, int signal_fd);

  // Readable from then on.
  [[nodiscard]] int halt_fd() const { return halt_.get(); }
  // Once nothing serves from the store, leaves it whole in the medium. It must then be opened again.
  Result<> save();

 private:
  bool has_successor();

  const std::filesystem::path path_;
  TmpfsMedium& medium_;
  Store& store_;
  Keeper& keeper_;
  Fd halt_;
  Fd successor_;
  bool stranded_ = false;
  std::jthread thread_;
};

// The donor's last step. It needs no room for a copy, since the file that it empties would be lost anyway.
Result<> leave_store_at_its_path(TmpfsMedium& medium, Keeper& keeper);

}  // namespace farfence::donor
