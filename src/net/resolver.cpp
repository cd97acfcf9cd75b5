#include "net/resolver.h"

#include <spdlog/spdlog.h>

#include <condition_variable>
#include <utility>

#include "base/time.h"
#include "net/address.h"

namespace farfence::net {
namespace {

constexpr Duration kRetry = 1s;
constexpr unsigned kRetriesPerRefresh = 5;

// False if it was stopped.
bool rest(const std::stop_token& stop) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  return !std::condition_variable_any().wait_for(lock, stop, kRetry, [&] { return stop.stop_requested(); });
}

}  // namespace

std::jthread keep_resolving(std::vector<SeedName> names, std::function<void(Address)> on_found) {
  return std::jthread(
      [names = std::move(names), on_found = std::move(on_found)](const std::stop_token& stop) mutable {
        for (unsigned round = 1; rest(stop); ++round) {
          for (SeedName& name : names) {
            if (stop.stop_requested() || (name.address && round % kRetriesPerRefresh != 0)) continue;
            const auto address = parse_address(name.text);
            if (!address || std::exchange(name.address, *address) == *address) continue;
            spdlog::info("{} now resolves to {}", name.text, *address);
            on_found(*address);
          }
        }
      });
}

}  // namespace farfence::net
