#include "members/members_file.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <fstream>

#include "base/durable_file.h"
#include "base/thread_room.h"
#include "base/time.h"

namespace farfence {
namespace {

namespace fs = std::filesystem;
using admin::Json;

constexpr Duration kBetweenWrites = 100ms;  // A fleet that starts brings hundreds of changes.
constexpr Duration kBetweenFailures = 1s;
constexpr Duration kBetweenLooks = 5s;  // At the keys, which may rotate.

}  // namespace

MembersFile::MembersFile(fs::path path, net::ClusterKeys keys, Members& members)
    : path_(std::move(path)), keys_(std::move(keys)), members_(members) {
  const Fingerprints found = load();
  writer_ = std::jthread([this, found, revision = members.revision()](const std::stop_token& stop) {
    begin_thread("members");
    keep_saved({revision, found}, stop);
  });
}

MembersFile::Fingerprints MembersFile::load() {
  Fingerprints own = keys_.fingerprints();
  if (std::error_code ignored; !fs::is_regular_file(path_, ignored)) return own;
  try {
    const Json file = Json::parse(std::ifstream(path_));
    Fingerprints found = file.at("cluster_keys");
    if (std::ranges::find_first_of(found, own) != found.end()) {
      members_.merge(file.at("members"));
      return found;
    }
    spdlog::warn("ignoring {}, which was written under another cluster key", path_.string());
  } catch (const std::exception& error) {
    spdlog::warn("ignoring {}, which cannot be read: {}", path_.string(), error.what());
  }
  return own;
}

Result<> MembersFile::save(const Fingerprints& keys) const {
  return save_durably(path_,
                      admin::to_text({{"cluster_keys", keys}, {"members", members_.to_json()}}, 1) + "\n");
}

void MembersFile::keep_saved(std::pair<uint64_t, Fingerprints> saved, const std::stop_token& stop) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any rest;
  for (bool last = false; !last;) {
    members_.await_change(saved.first, kBetweenLooks, stop);
    last = stop.stop_requested();
    const std::pair now(members_.revision(), keys_.fingerprints());
    if (now == saved) continue;
    const Result<> outcome = save(now.second);
    if (outcome) saved = now;
    if (!outcome && members_.trouble().empty())
      spdlog::warn("{}, so this node may forget the fleet's members when it restarts", outcome.error());
    members_.set_trouble(outcome ? "" : outcome.error());
    rest.wait_for(lock, stop, outcome ? kBetweenWrites : kBetweenFailures, [] { return false; });
  }
}

}  // namespace farfence
