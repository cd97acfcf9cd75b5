// The cluster keys that a node accepts (one, or two while they rotate), the donors that it trusts, and its
// own proof if it is one. Copies share them, and are safe for any thread.
#pragma once

#include <atomic>
#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include "base/result.h"
#include "crypto/key_file.h"

namespace farfence::net {

// Said of a listener.
inline constexpr std::string_view kNotAdmitted = "it shows no donor's key that is admitted here";

// All that a handshake depends on. It is replaced if any of that changes, so no session has to be judged
// again.
struct ClusterKey {
  Key key{};
  Trust trust;
  Credential credential;
  std::atomic<bool> removed = false;  // That ends every session which was made under it.
};
using HeldKey = std::shared_ptr<const ClusterKey>;

class ClusterKeys {
 public:
  ClusterKeys(const Key& only = {});
  // As if they had been read from that file. A pipe gives its keys only once.
  ClusterKeys(const std::filesystem::path& file, const ClusterKeyFile& contents, bool can_reread);
  static Result<ClusterKeys> read(const std::filesystem::path& file);
  // For a donor, before it shares these keys. From now on its handshakes show that the key in that file
  // vouches for `identity_key`. A fleet that takes any donor needs no such file.
  // While there is none, it may admit itself by `admission_file`, as anybody could who can read that.
  Result<> add_donor_key(const std::filesystem::path& file, const Key& identity_key,
                         const std::filesystem::path& admission_file = {}) const;

  [[nodiscard]] const std::filesystem::path& file() const;
  [[nodiscard]] bool can_reread() const;
  [[nodiscard]] ClusterKeyFile contents() const;
  // The preferred one first.
  [[nodiscard]] std::vector<HeldKey> held() const;
  [[nodiscard]] std::vector<std::string> fingerprints() const;
  [[nodiscard]] Trust trust() const { return held().front()->trust; }
  void replace(const ClusterKeyFile& file, const Credential& credential = {}) const;
  // `listener` learns of each change before that has any effect. It must not block, or use these keys.
  void report_changes_to(std::function<void(const ClusterKeyFile&)> listener) const;

  // Takes what the files have now. One that cannot be read, or is broken, changes nothing. Nor does one that
  // would end the checking of donors, or have this donor shut out.
  Result<> reread() const;
  // A thread that rereads the files every second, and logs each change.
  [[nodiscard]] std::jthread follow() const;

 private:
  struct Shared;

  [[nodiscard]] Result<Credential> read_credential(const Trust& trust) const;
  [[nodiscard]] std::optional<Credential> admit_self(const Trust& trust) const;
  [[nodiscard]] std::string summary() const;

  std::shared_ptr<Shared> shared_;
};

}  // namespace farfence::net
