#pragma once

#include <filesystem>

#include "cli/settings/settings.h"
#include "host/daemon/cache_change.h"

namespace farfence::cli {

// What `farfence set-host` has changed, kept in the host's identity-dir. Each change overrides `cache` or one
// entry of `reservations`, until the host starts with another value for that in its own settings.
class LiveChanges {
 public:
  static Result<LiveChanges> read(const Settings& configured);

  Result<> add(const host::CacheChange& change);
  void clear();
  [[nodiscard]] Result<Settings> settings() const;
  // Writes only if there is a difference.
  [[nodiscard]] Result<> save() const;
  [[nodiscard]] const std::filesystem::path& path() const { return path_; }
  [[nodiscard]] bool empty() const { return changes_.empty(); }

 private:
  // "cache", and "reservation NAME" for each, as they were written. A missing one is empty.
  using Texts = std::map<std::string, std::string>;
  using Changes = std::map<std::string, std::pair<std::string, std::string>>;  // From, and to.

  explicit LiveChanges(const Settings& configured);
  void set(const std::string& key, const std::string& text);

  Settings configured_;
  std::filesystem::path path_;
  Texts texts_;
  Changes saved_;
  Changes changes_;
};

}  // namespace farfence::cli
