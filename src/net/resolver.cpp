#include "net/resolver.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "net/address.h"
#include "net/every_second.h"

namespace farfence::net {

Result<std::vector<Address>> SeedName::resolve() {
  auto found = addresses_of(text);
  FARFENCE_TRY(found);
  // A command calls from any address, except that it stays on one family's loopback.
  const Ip first = found->front().ip;
  if (const auto from = !called_from && first.is_loopback() ? first : called_from) {
    const auto is_foreign = [&](Address address) { return address.ip.is_v4() != from->is_v4(); };
    if (!std::ranges::all_of(*found, is_foreign)) std::erase_if(*found, is_foreign);
  }
  const std::vector<Address> earlier = std::exchange(addresses, *found);
  if (on_change && addresses != earlier) on_change(addresses);
  std::erase_if(*found, [&](Address address) { return std::ranges::count(earlier, address) != 0; });
  return found;
}

std::jthread keep_resolving(std::vector<SeedName> names, std::function<void(Address)> on_found) {
  constexpr unsigned kRoundsPerRefresh = 5;
  return every_second([names = std::move(names), on_found = std::move(on_found),
                       round = 0U](const std::stop_token& stop) mutable {
    ++round;
    for (SeedName& name : names) {
      if (stop.stop_requested() || (!name.addresses.empty() && round % kRoundsPerRefresh != 0)) continue;
      for (const Address address : name.resolve().value_or(std::vector<Address>())) {
        spdlog::info("{} now resolves to {}", name.text, address);
        on_found(address);
      }
    }
  });
}

}  // namespace farfence::net
