#include "host/daemon/processes/without_evictor.h"

#include <fmt/format.h>

#include <algorithm>
#include <fstream>
#include <thread>

#include "base/process.h"
#include "base/side_thread.h"
#include "host/daemon/processes/client.h"
#include "host/daemon/processes/unserved_arenas.h"
#include "host/state/living_programs.h"

namespace farfence::host {
namespace {

namespace fs = std::filesystem;

// The lines of `maps` or `smaps` that name a channel. With `own_only`, which needs `smaps`, they leave out
// one that was inherited, as by a fork during another thread's attach.
std::vector<std::string> channel_mappings(const fs::path& table, std::string_view prefix, bool own_only) {
  const std::string name = fmt::format(" /memfd:{}", prefix);
  std::vector<std::string> found;
  std::ifstream lines(table);
  for (std::string line; std::getline(lines, line);) {
    if (line.find(name) == std::string::npos) continue;
    std::string flags;
    while (own_only && !flags.starts_with("VmFlags:") && std::getline(lines, flags)) {
    }
    if (!own_only || flags.find(" dc ") != std::string::npos) found.push_back(line);
  }
  return found;
}

channel::Members read_members(const fs::path& thread, const std::string& mapping) {
  const Fd memory(open((thread / "mem").c_str(), O_RDONLY | O_CLOEXEC));
  const auto address =
      static_cast<off_t>(std::stoull(mapping, nullptr, 16) + offsetof(channel::Channel, members));
  channel::Members members;
  return std::cmp_equal(pread(memory.get(), &members, sizeof members, address), sizeof members)
             ? members
             : channel::Members{};
}

enum class Evictor : uint8_t { may_serve, ended, unrecorded };

// The daemon lets go of an evictor only once it has ended, so it is asked before the kernel is.
Evictor evictor_of(const channel::Members& members, const ServesEvictor& serves) {
  if (members.evictor_inode == 0) return Evictor::may_serve;
  const bool served = serves(members.evictor_inode);
  const auto evictor =
      Task::find({.inode = members.evictor_inode, .pid = members.evictor_tid}, kernel::kPidfdThread);
  if (!evictor) return Evictor::may_serve;
  if (!*evictor || (*evictor)->is_ending()) return Evictor::ended;
  return served ? Evictor::may_serve : Evictor::unrecorded;
}

bool waits_for_a_page(const fs::path& thread) {
  std::string function;
  std::ifstream(thread / "wchan") >> function;
  return function == "handle_userfault";
}

// The evictor's own process may be in exec, which ends that thread first. Since a failed attach unmaps its
// channel before its thread ends, the mapping is confirmed last.
bool is_orphan(int pid, std::string_view channel_prefix, const ServesEvictor& serves) {
  const std::optional<fs::path> thread = thread_with_arena(pid);
  if (!thread) return false;
  return std::ranges::any_of(
      channel_mappings(*thread / "maps", channel_prefix, false), [&](const auto& mapping) {
        const channel::Members members = read_members(*thread, mapping);
        const Evictor evictor = evictor_of(members, serves);
        if (evictor == Evictor::may_serve) return false;
        return (evictor == Evictor::unrecorded || pid != members.pid || waits_for_a_page(*thread)) &&
               std::ranges::count(channel_mappings(*thread / "smaps", channel_prefix, true), mapping) != 0;
      });
}

}  // namespace

void kill_processes_without_evictor(std::string_view channel_prefix, const ServesEvictor& serves) {
  const auto is_unserved = [prefix = std::string(channel_prefix), serves](int pid) {
    return is_orphan(pid, prefix, serves);
  };
  const std::vector<int> orphans = processes_that(all_process_ids(), is_unserved);
  if (orphans.empty()) return;
  std::this_thread::sleep_for(kTimeToLeave);
  kill_unserved(orphans, is_unserved);
}

}  // namespace farfence::host
