// What a daemon has, and its files and name servers may no longer say. Each leaves it at the post, so that a
// successor never serves with less, however long ago that was started.
#pragma once

#include <mutex>
#include <optional>

#include "cli/settings/live_changes.h"
#include "cli/supervisor/post.h"
#include "crypto/key_file.h"

namespace farfence::cli {

struct Legacy {
  static std::optional<Legacy> at(const Post& post);

  Settings settings;  // With the addresses of its names.
  LiveChanges::Changes changes;
  ClusterKeyFile keys;
  bool can_reread_keys = false;
  bool edits_are_on_trial = false;  // A daemon has begun to start with other settings, and has not served.
};

// Keeps the post's legacy up to date. For the holder of the turn, and safe for any thread.
class Will {
 public:
  // Until the daemon serves, its successors get `proven` instead, if there is one, but with the newer keys.
  Will(const Post& post, Legacy own, std::optional<Legacy> proven);

  void amend(const std::function<void(Legacy&)>& change);
  void note_serving();

 private:
  void publish();

  const Post& post_;
  std::mutex mutex_;
  Legacy own_;
  std::optional<Legacy> proven_;
};

}  // namespace farfence::cli
