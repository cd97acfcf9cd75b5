#include "host/daemon/processes/owners.h"

#include <absl/strings/str_split.h>
#include <sys/syscall.h>

#include "base/names.h"
#include "base/proc_files.h"
#include "base/side_thread.h"

namespace farfence::host {
namespace {

constexpr Duration kLookEvery = 500ms;

bool only_waits_for_children(const ClientRecord& client) {
  std::error_code gone;
  size_t waiting = 0;
  for (std::filesystem::directory_iterator thread(fmt::format("/proc/{}/task", client.pid), gone), end;
       thread != end; thread.increment(gone)) {
    if (thread->path().filename() == std::to_string(client.evictor_tid)) continue;
    long call = -1;
    std::ifstream(thread->path() / "syscall") >> call;
    if (call != SYS_wait4 && call != SYS_waitid) return false;
    ++waiting;
  }
  return waiting != 0 && !gone;
}

std::vector<std::string> words_without_directories(std::string_view text) {
  std::vector<std::string> words =
      absl::StrSplit(std::string(text), absl::ByAnyChar(std::string{' ', '\0'}), absl::SkipEmpty());
  for (std::string& word : words) word = plain_name(word.substr(word.rfind('/') + 1));
  return words;
}

using Family = std::vector<std::shared_ptr<ServedProcess>>;

std::vector<int> those_named(std::string_view name, const Family& family) {
  std::vector<int> pids(family.size());
  std::ranges::transform(family, pids.begin(), &ServedProcess::pid);
  return processes_that(pids, [wanted = std::string(name)](int pid) {
    const std::filesystem::path folder = fmt::format("/proc/{}", pid);
    std::string command(kPageBytes, '\0');
    std::ifstream(folder / "cmdline").read(command.data(), std::ssize(command));
    return goes_by(wanted, text_in(folder / "comm"), command);
  });
}

}  // namespace

bool goes_by(std::string_view name, std::string_view comm, std::string_view cmdline) {
  constexpr size_t kLongestComm = 15;
  const std::vector<std::string> wanted = words_without_directories(plain_name(name));
  std::vector<std::string> words = words_without_directories(cmdline);
  words.resize(wanted.size());
  return words == wanted || (wanted.size() == 1 && same_name(comm, wanted.front().substr(0, kLongestComm)));
}

Instant Owners::tick(Instant now) {
  std::map<const Run*, Family> families;
  for (const auto& process : processes_.list()) families[process->origin().run.get()].push_back(process);
  auto known = std::exchange(helpers_, {});
  for (const auto& [run, family] : families) {
    const CacheRun::Ownership ownership = run->cache->ownership();
    if (const Name name = runs_.spec_of(*run).owner; !name.view().empty()) {
      if (ownership.is_vacant) run->cache->let_own(those_named(name.view(), family), true);
      continue;
    }
    const auto owner = std::ranges::find(family, ownership.owner, &ServedProcess::pid);
    if (owner == family.end()) continue;
    std::set<int>& helpers = helpers_[ownership.owner] = std::move(known[ownership.owner]);
    const size_t before = helpers.size();
    helpers.insert(ownership.rivals.begin(), ownership.rivals.end());
    if (helpers.size() != before && only_waits_for_children((*owner)->origin().replicas->record.client))
      run->cache->let_own({ownership.owner}, false);
    std::erase_if(helpers,
                  [&](int pid) { return std::ranges::count(family, pid, &ServedProcess::pid) == 0; });
  }
  return now + kLookEvery;
}

}  // namespace farfence::host
