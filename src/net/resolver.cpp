#include "net/resolver.h"

#include <spdlog/spdlog.h>

#include <condition_variable>

#include "base/time.h"
#include "net/address.h"

namespace farfence::net {
namespace {

constexpr Duration kRetry = 1s;

// False if it was stopped.
bool rest(const std::stop_token& stop) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  return !std::condition_variable_any().wait_for(lock, stop, kRetry, [&] { return stop.stop_requested(); });
}

}  // namespace

std::jthread keep_resolving(std::vector<std::string> names, std::function<void(Address)> on_found) {
  return std::jthread(
      [names = std::move(names), on_found = std::move(on_found)](const std::stop_token& stop) mutable {
        while (!names.empty() && rest(stop)) {
          std::erase_if(names, [&](const std::string& name) {
            const auto address = parse_address(name);
            if (!address) return false;
            spdlog::info("{} now resolves to {}", name, *address);
            on_found(*address);
            return true;
          });
        }
      });
}

}  // namespace farfence::net
