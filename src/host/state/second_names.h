// Each file of the state has a second name, in .NAME.link beside the state-dir, or in .link inside one that
// is a mount of its own. Whatever deletes the state, or replaces its files with a backup's, takes only their
// first names, which a daemon gives back.
//
// No start depends on them. They are missing where that folder cannot be made, and 0.6.1 does not keep them
// up.
#pragma once

#include <filesystem>
#include <optional>

#include "base/result.h"
#include "channel/growth.h"
#include "host/state/succession.h"

namespace farfence::host {

class SecondNames {
 public:
  explicit SecondNames(const std::filesystem::path& state_dir);
  // Those that living programs need, if the state-dir lacks their files and has no later ones. They must be
  // whole, since a daemon kills the programs that it finds no record of.
  static std::optional<SecondNames> to_go_back_to(const Places& places);

  // Which a daemon has if it keeps that folder up. One of 0.7.0 overlooks an inner one.
  static channel::Features feature_of(const std::filesystem::path& folder);

  // For a file that has just been made in the state-dir, or for an entry there that is about to go.
  void add(const std::filesystem::path& name) const { add(name, state_dir_ / name); }
  void add(const std::filesystem::path& name, const std::filesystem::path& file) const;
  void remove(const std::filesystem::path& name) const;

  // These need the state's lock, and can be cut short at any step.
  [[nodiscard]] Result<> bring_back_to(const std::filesystem::path& state_dir) const;
  void match_state() const;
  // If they are of that boot, whose state is now elsewhere or is given up.
  void discard(const Boot& boot) const;

  [[nodiscard]] std::optional<FoundState> state() const;
  [[nodiscard]] const std::filesystem::path& folder() const { return folder_; }
  [[nodiscard]] bool are_of_living_programs(const Places& places) const;  // Even of small ones.
  // The folder exists, and no other user can reach into it.
  [[nodiscard]] bool is_ours() const;

 private:
  std::filesystem::path state_dir_;
  std::filesystem::path folder_;
};

}  // namespace farfence::host
