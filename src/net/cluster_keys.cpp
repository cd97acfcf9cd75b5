#include "net/cluster_keys.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <mutex>
#include <utility>

#include "net/every_second.h"

namespace farfence::net {

struct ClusterKeys::Shared {
  std::filesystem::path file;
  bool can_reread = false;
  std::filesystem::path donor_file;  // Empty unless this is a donor.
  std::filesystem::path admission_file;
  Key handshake_key{};
  std::mutex rereading;  // So that no earlier reading replaces a later one. No handshake waits for it.
  std::mutex mutex;
  std::vector<std::shared_ptr<ClusterKey>> keys;
  ClusterKeyFile contents;
  std::function<void(const ClusterKeyFile&)> listener;
};

ClusterKeys::ClusterKeys(const Key& only) : shared_(std::make_shared<Shared>()) { replace({{only}}); }

ClusterKeys::ClusterKeys(const std::filesystem::path& file, const ClusterKeyFile& contents, bool can_reread)
    : shared_(std::make_shared<Shared>(file, can_reread)) {
  replace(contents);
}

Result<ClusterKeys> ClusterKeys::read(const std::filesystem::path& file) {
  return ClusterKeyFile::read(file).map([&](const ClusterKeyFile& found) {
    std::error_code gone;
    return ClusterKeys(file, found, std::filesystem::is_regular_file(file, gone));
  });
}

Result<> ClusterKeys::add_donor_key(const std::filesystem::path& file, const Key& identity_key,
                                    const std::filesystem::path& admission_file) const {
  shared_->donor_file = file;
  shared_->admission_file = admission_file;
  shared_->handshake_key = public_key_of(identity_key);
  const ClusterKeyFile present = contents();
  return read_credential(present.trust).map([&](const Credential& own) { replace(present, own); });
}

Result<Credential> ClusterKeys::read_credential(const Trust& trust) const {
  const std::filesystem::path& file = shared_->donor_file;
  if (file.empty()) return held().front()->credential;
  if (std::error_code absent; !exists(file, absent)) {
    if (const auto own = admit_self(trust)) return *own;
    if (trust.takes_any_donor()) return held().front()->credential;
  }
  const auto key = read_donor_key_file(file);
  FARFENCE_TRY(key);
  if (const Result<> admitted = trust.check(key->certificate); !admitted)
    return fail("the key in {} is not admitted: {}", file.string(), admitted.error());
  return key->credential_for(shared_->handshake_key);
}

std::optional<Credential> ClusterKeys::admit_self(const Trust& trust) const {
  const auto admission_key = read_key_file(shared_->admission_file);
  if (!admission_key) return std::nullopt;
  Credential own = held().front()->credential;
  if (own.certificate.admitter != signer_of(*admission_key))
    own = DonorKey::make(*admission_key).credential_for(shared_->handshake_key);
  return trust.check(own.certificate) ? std::optional(own) : std::nullopt;
}

const std::filesystem::path& ClusterKeys::file() const { return shared_->file; }

bool ClusterKeys::can_reread() const { return shared_->can_reread; }

ClusterKeyFile ClusterKeys::contents() const {
  const std::scoped_lock lock(shared_->mutex);
  return shared_->contents;
}

std::vector<HeldKey> ClusterKeys::held() const {
  const std::scoped_lock lock(shared_->mutex);
  return {shared_->keys.begin(), shared_->keys.end()};
}

std::vector<std::string> ClusterKeys::fingerprints() const {
  std::vector<std::string> texts;
  for (const HeldKey& one : held()) texts.push_back(fingerprint_of(one->key));
  return texts;
}

void ClusterKeys::replace(const ClusterKeyFile& file, const Credential& credential) const {
  const std::scoped_lock lock(shared_->mutex);
  const bool is_new = file.keys != shared_->contents.keys || file.trust != shared_->contents.trust;
  if (is_new && shared_->listener) shared_->listener(file);
  shared_->contents = file;
  auto earlier = std::exchange(shared_->keys, {});
  for (const Key& key : file.keys) {
    const auto kept = std::ranges::find_if(earlier, [&](const auto& one) {
      return one->key == key && one->trust == file.trust && one->credential == credential;
    });
    shared_->keys.push_back(
        kept != earlier.end() ? *kept : std::make_shared<ClusterKey>(key, file.trust, credential));
  }
  for (const auto& one : earlier) one->removed = std::ranges::count(shared_->keys, one) == 0;
}

void ClusterKeys::report_changes_to(std::function<void(const ClusterKeyFile&)> listener) const {
  const std::scoped_lock lock(shared_->mutex);
  shared_->listener = std::move(listener);
}

Result<> ClusterKeys::reread() const {
  if (!shared_->can_reread) return {};
  const std::scoped_lock lock(shared_->rereading);
  auto found = ClusterKeyFile::read(shared_->file);
  if (found && found->trust.takes_any_donor() && !trust().takes_any_donor())
    found = fail("{} trusts no admission key, so it would let any donor in", shared_->file.string());
  if (!found) return fail("{}; the cluster keys stay as they were", found.error());
  const auto credential = read_credential(found->trust);
  replace(*found, credential.value_or(held().front()->credential));
  if (!credential) return fail("{}; this donor goes on with the key that it had", credential.error());
  return {};
}

std::string ClusterKeys::summary() const {
  const HeldKey first = held().front();
  std::string text = fmt::format("{}{}", fmt::join(fingerprints(), " and "), first->trust.summary());
  if (first->credential != Credential())
    text += "; this donor's key is " + fingerprint_of(first->credential.certificate.donor);
  return text;
}

std::jthread ClusterKeys::follow() const {
  return every_second(
      [keys = *this, logged = summary(), failure = std::string()](const std::stop_token&) mutable {
        const Result<> outcome = keys.reread();
        if (const std::string cause = outcome ? "" : outcome.error();
            std::exchange(failure, cause) != cause && !outcome)
          spdlog::error("{}", cause);
        if (const auto now = keys.summary(); std::exchange(logged, now) != now)
          spdlog::info("the cluster keys are now {}", now);
      });
}

}  // namespace farfence::net
