#pragma once

#include <filesystem>

#include "cli/settings/settings.h"
#include "host/daemon/cache_change.h"

namespace farfence::cli {

// What `farfence set-host` has changed, kept in the host's identity-dir. Each change overrides `cache` or one
// entry of `reservations`, until the host starts with another value for that than its settings had at the
// change.
class LiveChanges {
 public:
  using Changes = std::map<std::string, std::pair<std::string, std::string>>;  // From, and to.

  LiveChanges(const Settings& configured, Changes saved);
  static Result<LiveChanges> read(const Settings& configured);

  // At a start with the settings as they are written now.
  void drop_outdated();
  // `written` is what the settings say by now.
  Result<> add(const host::CacheChange& change, const Settings& written);
  void clear();
  [[nodiscard]] Result<Settings> settings() const;
  // Writes only if there is a difference.
  Result<> save();
  [[nodiscard]] const std::filesystem::path& path() const { return path_; }
  [[nodiscard]] bool empty() const { return changes_.empty(); }
  [[nodiscard]] const Changes& saved() const { return saved_; }

  std::function<void(const Changes&)> on_saved = [](const Changes&) {};

 private:
  // "cache", and "reservation NAME" for each, as they were written. A missing one is empty.
  using Texts = std::map<std::string, std::string>;

  Settings configured_;
  std::filesystem::path path_;
  Texts texts_;  // At the daemon's start.
  Changes saved_;
  Changes changes_;
};

}  // namespace farfence::cli
