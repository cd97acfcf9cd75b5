// The cluster keys that a node accepts: one, or two while they rotate. Copies share them, and are safe for
// any thread.
#pragma once

#include <atomic>
#include <filesystem>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <thread>
#include <vector>

#include "base/result.h"
#include "crypto/page_seal.h"

namespace farfence::net {

struct ClusterKey {
  Key key{};
  std::atomic<bool> removed = false;  // That ends every session which was made under it.
};
using HeldKey = std::shared_ptr<const ClusterKey>;

class ClusterKeys {
 public:
  ClusterKeys(const Key& only = {});
  static Result<ClusterKeys> read(const std::filesystem::path& file);

  [[nodiscard]] const std::filesystem::path& file() const;
  // The preferred one first.
  [[nodiscard]] std::vector<HeldKey> held() const;
  [[nodiscard]] std::vector<std::string> fingerprints() const;
  void replace(std::span<const Key> keys) const;

  // Takes the keys that the file has now. If it cannot be read, or is broken, they stay as they are.
  Result<> reread() const;
  // A thread that rereads the file every second, and logs each change.
  [[nodiscard]] std::jthread follow() const;

 private:
  struct Shared;
  std::shared_ptr<Shared> shared_;
};

}  // namespace farfence::net
