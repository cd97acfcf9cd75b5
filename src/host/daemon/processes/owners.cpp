#include "host/daemon/processes/owners.h"

#include <absl/strings/str_split.h>
#include <sys/syscall.h>

#include "base/proc_files.h"
#include "base/side_thread.h"
#include "host/daemon/processes/sockets.h"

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
  for (std::string& word : words) word.erase(0, word.rfind('/') + 1);
  return words;
}

using Family = std::vector<std::shared_ptr<ServedProcess>>;

// Zero if it has ended.
uint64_t size_of(int pid, const Family& family) {
  const auto process = std::ranges::find(family, pid, &ServedProcess::pid);
  if (process == family.end()) return 0;
  return (*process)->origin().link.channel().statistics.committed_pages;
}

std::optional<int> find_borrower(const CacheRun::Ownership& ownership, const Family& family) {
  for (const int rival : ownership.rivals) {
    if (size_of(rival, family) > size_of(ownership.owner, family) &&
        reach_of(ownership.owner) == Reach::none && reach_of(rival) == Reach::listening)
      return rival;
  }
  return std::nullopt;
}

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
  const std::vector<std::string> wanted = words_without_directories(name);
  std::vector<std::string> words = words_without_directories(cmdline);
  words.resize(wanted.size());
  return words == wanted || (wanted.size() == 1 && comm == wanted.front().substr(0, kLongestComm) + "\n");
}

// The others may not own it until the lender does again, which may first have to fetch its pages.
void Owners::call_in_loans(CacheRun& cache, const Family& family) {
  for (const auto& lender : family) {
    const int pid = lender->pid();
    const auto loan = loans_.find(pid);
    if (loan == loans_.end()) continue;
    const uint64_t borrowers_size = size_of(loan->second.borrower, family);
    const bool has_outgrown = size_of(pid, family) > std::max(borrowers_size, loan->second.borrowers_size);
    if (!has_outgrown && reach_of(pid) != Reach::listening) continue;
    std::vector<int> others;
    for (const auto& process : family) {
      if (process != lender) others.push_back(process->pid());
    }
    cache.let_own({pid}, true);
    cache.let_own(others, false);
    if (cache.ownership().owner != pid) continue;
    cache.let_own(others, true);
    loans_.erase(loan);
  }
}

Instant Owners::tick(Instant now) {
  std::map<const Run*, Family> families;
  const Family all = processes_.list();
  std::erase_if(loans_, [&](const auto& loan) { return size_of(loan.first, all) == 0; });
  for (const auto& process : all) families[process->origin().run.get()].push_back(process);
  auto known = std::exchange(helpers_, {});
  for (const auto& [run, family] : families) {
    call_in_loans(*run->cache, family);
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
    if (helpers.size() != before && only_waits_for_children((*owner)->origin().replicas->record.client)) {
      run->cache->let_own({ownership.owner}, false);
    } else if (const std::optional<int> borrower = find_borrower(ownership, family)) {
      loans_[ownership.owner] = {*borrower, size_of(*borrower, family)};
      run->cache->let_own({ownership.owner}, false);
    }
    std::erase_if(helpers,
                  [&](int pid) { return std::ranges::count(family, pid, &ServedProcess::pid) == 0; });
  }
  return now + kLookEvery;
}

}  // namespace farfence::host
