#include "net/cluster_keys.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <mutex>
#include <utility>

#include "crypto/key_file.h"
#include "net/every_second.h"

namespace farfence::net {

struct ClusterKeys::Shared {
  std::filesystem::path file;
  bool can_reread = false;  // A pipe gives its key only once.
  std::mutex rereading;     // So that no earlier reading replaces a later one. No handshake waits for it.
  std::mutex mutex;
  std::vector<std::shared_ptr<ClusterKey>> keys;
};

ClusterKeys::ClusterKeys(const Key& only) : shared_(std::make_shared<Shared>()) { replace({&only, 1}); }

Result<ClusterKeys> ClusterKeys::read(const std::filesystem::path& file) {
  return read_cluster_keys(file).map([&](const std::vector<Key>& found) {
    ClusterKeys keys;
    keys.replace(found);
    std::error_code gone;
    keys.shared_->file = file;
    keys.shared_->can_reread = std::filesystem::is_regular_file(file, gone);
    return keys;
  });
}

const std::filesystem::path& ClusterKeys::file() const { return shared_->file; }

std::vector<HeldKey> ClusterKeys::held() const {
  const std::scoped_lock lock(shared_->mutex);
  return {shared_->keys.begin(), shared_->keys.end()};
}

std::vector<std::string> ClusterKeys::fingerprints() const {
  std::vector<std::string> texts;
  for (const HeldKey& one : held()) texts.push_back(fingerprint_of(one->key));
  return texts;
}

void ClusterKeys::replace(std::span<const Key> keys) const {
  const std::scoped_lock lock(shared_->mutex);
  auto earlier = std::exchange(shared_->keys, {});
  for (const Key& key : keys) {
    const auto kept = std::ranges::find(earlier, key, &ClusterKey::key);
    shared_->keys.push_back(kept != earlier.end() ? *kept : std::make_shared<ClusterKey>());
    if (kept == earlier.end()) shared_->keys.back()->key = key;
  }
  for (const auto& one : earlier) one->removed = std::ranges::count(keys, one->key) == 0;
}

Result<> ClusterKeys::reread() const {
  if (!shared_->can_reread) return {};
  const std::scoped_lock lock(shared_->rereading);
  return read_cluster_keys(shared_->file).map([&](const std::vector<Key>& found) { replace(found); });
}

std::jthread ClusterKeys::follow() const {
  return every_second(
      [keys = *this, logged = fingerprints(), failure = std::string()](const std::stop_token&) mutable {
        const Result<> outcome = keys.reread();
        if (const std::string cause = outcome ? "" : outcome.error();
            std::exchange(failure, cause) != cause && !outcome)
          spdlog::error("{}; the cluster keys stay as they were", cause);
        if (const auto now = keys.fingerprints(); std::exchange(logged, now) != now)
          spdlog::info("the cluster keys are now {}", fmt::join(now, " and "));
      });
}

}  // namespace farfence::net
