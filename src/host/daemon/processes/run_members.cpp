#include "host/daemon/processes/run_members.h"

#include <openssl/crypto.h>

#include <optional>

#include "base/proc_files.h"
#include "base/process.h"
#include "base/side_thread.h"

namespace farfence::host {
namespace {

std::filesystem::path folder_of(int pid) { return "/proc/" + std::to_string(pid); }

std::optional<channel::RunToken> token_of(int pid) {
  std::ifstream environment(folder_of(pid) / "environ");
  channel::RunToken token;
  for (std::string entry; std::getline(environment, entry, '\0');) {
    if (!entry.starts_with(channel::kRunVariable)) continue;
    const std::string digits = entry.substr(channel::kRunVariable.size(), 2 * sizeof token);
    size_t parsed = 0;
    const int is_hex = OPENSSL_hexstr2buf_ex(reinterpret_cast<uint8_t*>(&token), sizeof token, &parsed,
                                             digits.c_str(), '\0');
    return is_hex == 1 && parsed == sizeof token ? std::optional(token) : std::nullopt;
  }
  return std::nullopt;
}

}  // namespace

RunMembers find_run_members(RunMembers known) {
  std::map<int, int> parents;
  for (const auto& [pid, token] : Lookers::common().look_into(all_process_ids(), token_of)) {
    if (token) known.emplace(pid, *token);
    if (!known.contains(pid)) parents[pid] = static_cast<int>(number_in(folder_of(pid) / "status", "PPid:"));
  }
  const auto follows_parent = [&](const auto& child) {
    const auto parent = known.find(child.second);
    return parent != known.end() && known.emplace(child.first, parent->second).second;
  };
  while (std::erase_if(parents, follows_parent) != 0) continue;
  return known;
}

}  // namespace farfence::host
