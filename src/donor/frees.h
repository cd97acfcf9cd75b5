#pragma once

#include <algorithm>
#include <deque>
#include <map>
#include <mutex>

#include "donor/store/store.h"

namespace farfence::donor {

// Frees hosts' copies, so that no request that was held up can undo what its host has since come to rely on.
// A host may take any copy that is listed for a true one of its extent. Safe for any thread.
class Frees {
 public:
  explicit Frees(Store& store) : store_(store) {}

  void free(const CallerId& owner, const wire::Header& request, std::span<const wire::FreeItem> items,
            Instant now) {
    const std::lock_guard lock(mutex_);
    Host& host = host_of(owner, request);
    if (request.id < host.last_list) return;
    for (const wire::FreeItem& item : items) {
      if (now > item.deadline) continue;
      store_.free({owner, item.copy});
      if (host.freed.size() == kRemembered) host.freed.pop_front();
      host.freed.push_back(item.copy);
      if (!wire::is_rescue(item.copy)) host.highest_freed = std::max(host.highest_freed, item.copy);
    }
  }

  // Call it before listing. The host's earlier frees are void from here on.
  void note_list(const CallerId& owner, const wire::Header& request) {
    const std::lock_guard lock(mutex_);
    uint64_t& last_list = host_of(owner, request).last_list;
    last_list = std::max(last_list, request.id);
  }

  // Leaves out a clone that was freed. Made again, it would hold the parent's newer pages as the child's.
  void grant(const CallerId& owner, const wire::Header& request, const wire::Grant& grant,
             std::vector<wire::GrantItem>& items) {
    const std::lock_guard lock(mutex_);
    const Host& host = host_of(owner, request);
    std::erase_if(items, [&](const wire::GrantItem& item) {
      return item.clone_of != 0 && item.copy <= host.highest_freed &&
             std::ranges::find(host.freed, item.copy) != host.freed.end();
    });
    store_.grant(owner, grant, items);
  }

  void forget(const CallerId& owner) {
    const std::lock_guard lock(mutex_);
    hosts_.erase(owner);
  }

 private:
  static constexpr size_t kRemembered = 1024;

  struct Host {
    uint64_t incarnation = 0;
    uint64_t last_list = 0;
    std::deque<wire::CopyId> freed;  // The latest.
    wire::CopyId highest_freed = 0;  // Of the host's own names, which rise.
  };

  // A new daemon numbers its requests afresh.
  Host& host_of(const CallerId& owner, const wire::Header& request) {
    Host& host = hosts_[owner];
    if (request.stamp != host.incarnation) host = {.incarnation = request.stamp};
    return host;
  }

  Store& store_;
  std::mutex mutex_;
  std::map<CallerId, Host> hosts_;
};

}  // namespace farfence::donor
