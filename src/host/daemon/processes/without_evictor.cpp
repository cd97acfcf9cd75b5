#include "host/daemon/processes/without_evictor.h"

#include <fmt/format.h>

#include <algorithm>
#include <fstream>
#include <sstream>
#include <thread>

#include "base/geometry.h"
#include "base/process.h"
#include "host/daemon/processes/unserved_arenas.h"

namespace farfence::host {
namespace {

// The channel's inode, if the process has an arena and no evictor, as it has from its handshake on.
std::optional<uint64_t> channel_of_lone_thread(int pid, std::string_view channel_name) {
  const std::filesystem::path directory = fmt::format("/proc/{}", pid);
  constexpr uintmax_t kLinksWithOneThread = 3;
  std::error_code unreadable;
  uint64_t pages = 0;
  std::ifstream(directory / "statm") >> pages;
  if (pages < kArenaPages || hard_link_count(directory / "task", unreadable) != kLinksWithOneThread)
    return {};

  const std::string ending = fmt::format(" /memfd:{} (deleted)", channel_name);
  std::optional<uint64_t> inode;
  bool registered = false;  // A fork during another thread's attach can inherit the channel, but not that.
  std::ifstream mappings(directory / "smaps");
  for (std::string line, skipped; std::getline(mappings, line);) {
    registered |= line.starts_with("VmFlags:") && line.find(" um ") != std::string::npos;
    if (line.ends_with(ending))
      std::istringstream(line) >> skipped >> skipped >> skipped >> skipped >> inode.emplace();
  }
  return registered ? inode : std::nullopt;
}

}  // namespace

void kill_processes_without_evictor(std::string_view channel_name,
                                    const std::function<bool(uint64_t inode)>& is_served) {
  const auto is_unserved = [&](int pid) {
    const std::optional<uint64_t> inode = channel_of_lone_thread(pid, channel_name);
    return inode && !is_served(*inode);
  };
  std::vector<int> suspects;
  std::ranges::copy_if(all_process_ids(), std::back_inserter(suspects), is_unserved);
  if (suspects.empty()) return;
  std::this_thread::sleep_for(kTimeToLeave);  // A process passes through this state in exec.
  kill_unserved(suspects, is_unserved);
}

}  // namespace farfence::host
