#include "admin/brief.h"

#include <algorithm>
#include <set>

#include "admin/run_choice.h"
#include "net/address.h"
#include "wire/heartbeat.h"

namespace farfence::admin {
namespace {

// Of some members of a row. These are added up, so that the order of the rows does not count.
uint64_t digest_of(const Json& row, std::initializer_list<const char*> keys) {
  uint64_t digest = 0;
  for (const char* key : keys) {
    const Json& value = row.at(key);
    for (const char letter : value.is_string() ? value.get<std::string>() : value.dump())
      digest = scramble(digest + static_cast<uint8_t>(letter));
    digest = scramble(digest + 1);
  }
  return digest;
}

uint64_t digest_of_member(const Json& member) {
  const bool is_a_donor = member.at("role") == "donor" && member.at("forgotten") == false;
  // A donor need not know its own address.
  return is_a_donor ? digest_of(member, {"identity", "name", "version"})
                    : digest_of(member, {"identity", "name", "version", "role", "address", "forgotten"});
}

uint64_t digest_of_members(const Json& status) {
  uint64_t digest = 0;
  for (const Json& member : status.at("members")) digest += digest_of_member(member);
  return digest;
}

void keep_rows(Json& list, const std::predicate<const Json&> auto& is_kept) {
  std::erase_if(list.get_ref<Json::array_t&>(), std::not_fn(is_kept));
}

void keep_only_sizes(Json& status) {
  for (Json& process : status.at("partitions")) {
    Json kept;
    for (const char* key : {"name", "library_release", "committed_bytes", "written_bytes"})
      kept[key] = process.at(key);
    if (process.at("missing_third_bytes") > 0 || process.at("longest_wait_seconds") >= kLongWaitSeconds) {
      for (const char* key : {"missing_third_bytes", "longest_wait_seconds", "waits_for"})
        kept[key] = process.at(key);
    }
    process = std::move(kept);
  }
  status["ended"] = status["run_names"] = Json::array();
}

}  // namespace

unsigned bucket_of_host(std::string_view identity) { return wire::digest_of(identity) % 900; }

Json abridge_host_status(Json status, const Json& request) {
  uint64_t digest = digest_of_members(status);
  for (const Json& view : status.at("donors")) digest += digest_of(view, {"identity", "name", "address"});
  status["digest"] = digest;
  if (const Json processes = request.value("processes", Json()); processes == "sizes") {
    keep_only_sizes(status);
  } else if (processes.is_object()) {
    rename_other_runs(status, processes.get<RunChoice>());
    add_up_other_runs(status);
    status["run_names"] = Json::array();
  }
  if (!request.contains("brief")) return status;
  status["brief"] = true;
  status.erase("members");
  keep_rows(status.at("donors"), [nowhere = Json(net::to_string(Address{}))](const Json& view) {
    return view.at("state") == "down" || !view.at("ailment").is_null() ||
           view.at("drops_large_packets") == true || view.at("address") == nowhere;
  });
  return status;
}

Json abridge_donor_status(Json status, const Json& request) {
  // With itself, so that donors which know each other agree.
  uint64_t digest = digest_of_members(status) + digest_of(status, {"name"});
  digest += digest_of({{"identity", status.at("identity")}, {"name", status.at("name")}, {"version", 0}},
                      {"identity", "name", "version"});
  for (const Json& other : status.at("donors")) digest += digest_of(other, {"name"});
  status["digest"] = digest;
  if (!request.contains("brief")) return status;
  status["brief"] = true;
  keep_rows(status.at("donors"), [](const Json& other) {
    return other.at("seconds_since_heard") > kSecondsUntilCut || other.at("has_moved") == true;
  });

  // Whoever asks can tell from the members whether such a host runs.
  std::set<std::pair<Json, Json>> members;
  for (const Json& member : status.at("members")) {
    if (member.at("forgotten") == false) members.emplace(member.at("identity"), member.at("address"));
  }
  status.erase("members");
  const auto wanted = request.value("hosts", std::set<unsigned>());
  Json& unlisted = status["unlisted_hosts"] = {{"reserved_bytes", 0}, {"reserved_three_copy_bytes", 0}};
  keep_rows(status.at("hosts"), [&](const Json& host) {
    if (host.at("ended") == true || !members.contains({host.at("identity"), host.at("address")}) ||
        wanted.contains(bucket_of_host(host.at("identity").get<std::string>())))
      return true;
    for (const auto& [key, sum] : unlisted.items()) sum = sum.get<uint64_t>() + host.at(key).get<uint64_t>();
    return false;
  });
  return status;
}

}  // namespace farfence::admin
