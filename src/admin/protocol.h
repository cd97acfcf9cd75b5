// Operators' commands: a JSON request {"command": ...} and a JSON reply, or {"error": text}.
//
//   request   Header{admin, id}, Slice{offset}, the request's text
//   reply     Header{admin, working}                      the command is running: ask again
//             Header{admin, ok}, Slice{offset, total}, up to kSliceBytes of the reply's text
//
// The client pulls every slice and does all the retrying. The server runs a command once for each id, and
// keeps its reply for a while, so the slices belong together.
//
// A command that changes anything takes two steps, so that a late datagram cannot undo a later command. It
// bears a "stamp", at first zero. Unless that is a recent time of the node's, since its last change, the node
// only replies
// {"fresh_stamp": time}, and the client asks again with that.
#pragma once

#include <cstdint>
#include <nlohmann/json.hpp>
#include <string>

namespace farfence::admin {

using Json = nlohmann::json;

// What `forget` calls the donors that a host may have missed.
inline constexpr std::string_view kUnknownDonors = "unknown-donors";

// A host hears every donor afresh before it gives its status. If the request has a list "doubted", it hears
// only the donors at those addresses, and this many others. For one that is only "brief", it doubts those
// that hold its copies.
inline constexpr size_t kDonorsSampled = 8;

// A status shows something wrong beyond these.
inline constexpr double kSecondsUntilCut = 15;  // Donors call each other every ten or eleven.
// An access may wait for a frame and then for its page. Neither may hide a wait of five seconds.
inline constexpr double kLongWaitSeconds = 2.5;

struct Slice {
  uint32_t offset = 0;
  uint32_t total = 0;
};

inline constexpr size_t kSliceBytes = 16 * 1024;  // Hundreds of nodes may answer one socket at once.
inline constexpr size_t kMaxRequestBytes = 4096;
inline constexpr size_t kMaxReplyBytes = 64 << 20;

inline Json error(std::string text) { return {{"error", std::move(text)}}; }

// Names are arbitrary bytes, so invalid UTF-8 is replaced rather than refused.
inline std::string to_text(const Json& json, int indent = -1) {
  return json.dump(indent, ' ', false, Json::error_handler_t::replace);
}

// A name as it arrives at the other end.
inline std::string as_sent(std::string_view name) { return Json::parse(to_text(Json(name))); }

}  // namespace farfence::admin
