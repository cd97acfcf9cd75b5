#include "host/daemon/wait_watch.h"

#include <fstream>

namespace farfence::host {
namespace {

constexpr Duration kInterval = 500ms;

// The word after `key` in a file of /proc.
std::string proc_field(const std::string& path, std::string_view key) {
  std::ifstream file(path);
  std::string word;
  while (file >> word && word != key) continue;
  return file >> word ? word : "";
}

bool has_sleepers(const Userfault& arena) {
  const std::string total = proc_field(fmt::format("/proc/self/fdinfo/{}", arena.fd()), "total:");
  return !total.empty() && total != "0";
}

bool is_stopped(int pid) {
  const std::string state = proc_field(fmt::format("/proc/{}/status", pid), "State:");
  return state == "T" || state == "t";
}

}  // namespace

void WaitWatch::Standstill::observe(bool awaited, uint64_t progress, Instant now) {
  const bool moved = std::exchange(count, progress) != progress;
  since = !awaited ? kNever : moved ? now : std::min(since, now);
}

Instant WaitWatch::tick(Instant now) {
  const auto processes = processes_.list();
  const std::lock_guard lock(mutex_);
  std::map<int, Watched> before = std::exchange(by_pid_, {});
  for (const auto& process : processes) {
    if (process->pid() == 0) continue;
    const channel::Channel& channel = process->origin().link.channel();
    Watched& watched = by_pid_[process->pid()] = before[process->pid()];
    const uint32_t answered = channel.mailbox.answered;
    watched.call.observe(channel.mailbox.asked != answered, answered, now);
    watched.fault.observe(has_sleepers(*process->origin().arena), channel.statistics.faults, now);
  }
  return now + kInterval;
}

Wait WaitWatch::longest(const ServedProcess& process, Wait reported, Instant now) const {
  Wait longest = reported;
  {
    const std::lock_guard lock(mutex_);
    if (const auto watched = by_pid_.find(process.pid()); watched != by_pid_.end()) {
      longest = std::min({longest, Wait{watched->second.call.since, "an allocation, a fork or another call"},
                          Wait{watched->second.fault.since, "the host daemon to serve a fault"}});
    }
  }
  return longest.since < now - kInterval && is_stopped(process.pid()) ? Wait{} : longest;
}

}  // namespace farfence::host
