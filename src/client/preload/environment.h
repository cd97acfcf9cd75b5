// The variable by which `farfence run` invites its programs: the run's token and terms in hexadecimal, a
// colon, the socket. The library that reads it may be of another release, and hands on what it does not know.
#pragma once

#include <optional>

#include "client/evictor/daemon_socket.h"

namespace farfence::client {

using channel::kRunVariable;
inline constexpr std::string_view kPreloadVariable = "LD_PRELOAD=";

// With the variable's name.
using EncodedInvitation =
    BoundedText<kRunVariable.size() + 2 * (sizeof(channel::RunToken) + sizeof(channel::RunSpec)) +
                sizeof(sockaddr_un)>;
EncodedInvitation encode_invitation(const Invitation& invitation);
std::optional<Invitation> decode_invitation(std::string_view entry);

// The part of a value of LD_PRELOAD that names the library. Empty if none does.
std::string_view find_library(std::string_view preloads, std::string_view library);
inline bool lists_library(std::string_view preloads, std::string_view library) {
  return !find_library(preloads, library).empty();
}

}  // namespace farfence::client
