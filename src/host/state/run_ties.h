// The daemon's end of channel/tie.h. Safe for any thread.
#pragma once

#include <filesystem>
#include <span>

#include "base/fd.h"
#include "base/result.h"
#include "channel/tie.h"

namespace farfence::host {

class RunTies {
 public:
  explicit RunTies(std::filesystem::path socket) : folder_(std::move(socket += channel::kTiesSuffix)) {}

  // Unless the run has one.
  [[nodiscard]] Result<> make(const channel::RunToken& token) const;
  // One that cannot be examined counts as held.
  [[nodiscard]] bool is_held(const channel::RunToken& token) const;
  void remove(const channel::RunToken& token) const;
  void remove_all_but(std::span<const channel::RunToken> tokens) const;

 private:
  // The socket may be where any user can make files, so another's folder counts as missing.
  [[nodiscard]] Fd open_folder() const;

  std::filesystem::path folder_;
};

}  // namespace farfence::host
