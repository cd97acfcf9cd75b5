// Names that do not resolve yet, as when a machine starts before its name server, or a seed is not built.
#pragma once

#include <functional>
#include <string>
#include <thread>
#include <vector>

#include "wire/transport.h"

namespace farfence::net {

// A thread that tries each "host:port" once a second, until it has passed them all to `on_found`.
std::jthread keep_resolving(std::vector<std::string> names, std::function<void(Address)> on_found);

}  // namespace farfence::net
