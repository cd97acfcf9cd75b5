// Where farfence-runc puts things in a container. Every engine makes /dev a new tmpfs, so they need no
// writable root, and leave no trace in an image that is made from the container.
#pragma once

#include <string_view>

namespace farfence::container {

inline constexpr std::string_view kOwnFolder = "/dev/farfence/";
// Within that, and within the prefix under which farfence is installed.
inline constexpr std::string_view kLauncher = "lib/farfence-launcher";
inline constexpr std::string_view kPreload = "lib/libfarfence-preload.so";
inline constexpr std::string_view kLookingPreload = "lib/look-ahead/libfarfence-preload.so";
// Only within the first.
inline constexpr std::string_view kSocketsFolder = "run";

// The launcher's command lines. FARFENCE_RUN has the run's token, its terms and the socket.
//
//   farfence-launcher start CONTAINER POD -- COMMAND...    For the container's first program.
//   farfence-launcher join -- COMMAND...                   For `exec`.
inline constexpr std::string_view kStart = "start";
inline constexpr std::string_view kJoin = "join";

}  // namespace farfence::container
