#include "client/preload/environment.h"

#include <bit>

namespace farfence::client {
namespace {

constexpr std::string_view kDigits = "0123456789abcdef";

struct Run {
  channel::RunToken token;
  channel::RunSpec spec;
};

using RunBytes = std::array<uint8_t, sizeof(Run)>;

}  // namespace

EncodedInvitation encode_invitation(const Invitation& invitation) {
  EncodedInvitation entry({kRunVariable});
  for (const uint8_t byte : std::bit_cast<RunBytes>(Run{invitation.hello.token, invitation.hello.spec})) {
    entry.append({{&kDigits[byte / 16], 1}, {&kDigits[byte % 16], 1}});
  }
  return entry.append({":", invitation.socket.sun_path});
}

std::optional<Invitation> decode_invitation(std::string_view entry) {
  if (!entry.starts_with(kRunVariable)) return std::nullopt;
  entry.remove_prefix(kRunVariable.size());
  RunBytes bytes;
  if (entry.find_first_not_of(kDigits) != 2 * bytes.size()) return std::nullopt;
  for (uint8_t& byte : bytes) {
    byte = (kDigits.find(entry[0]) * 16) + kDigits.find(entry[1]);
    entry.remove_prefix(2);
  }
  const auto [token, spec] = std::bit_cast<Run>(bytes);
  Invitation invitation{.hello = {.token = token, .spec = spec}};
  if (!entry.starts_with(':') || entry.size() > sizeof invitation.socket.sun_path) return std::nullopt;
  std::copy(entry.begin() + 1, entry.end(), invitation.socket.sun_path);
  return invitation;
}

std::string_view find_library(std::string_view preloads, std::string_view library) {
  for (;;) {
    const size_t end = std::min(preloads.find_first_of(": "), preloads.size());
    if (end == library.size() && preloads.starts_with(library))
      return {preloads.begin(), preloads.begin() + end};
    if (end == preloads.size()) return {};
    preloads.remove_prefix(end + 1);
  }
}

}  // namespace farfence::client
