// What starts every message. The comments on Kind say which parts follow, in a request and in its reply.
#pragma once

#include <cstdint>
#include <string_view>

namespace farfence::wire {

enum class Kind : uint8_t {
  heartbeat = 1,  // Heartbeat                  -> DonorInfo, Address[count], DonorRow[count]
  grant,          // Grant, GrantItem[count]    -> GrantItem[count]
  free,           // FreeItem[count]            -> nothing
  list,           // List                       -> Holding[count], ascending. Voids any free with a lower id.
  read,           // Read, PageItem[count], any Pace -> PageItem[count], a SealedPage for each that is ok
  write,          // PageItem[count], SealedPage[count] -> PageItem[count]
  sync,           // Sync                       -> SyncResult
  admin,          // An operator's query or command; see src/admin.
  survey,         // Absentee, ticket[count]    -> Surveyed, Holding[count]
  offer,          // Absentee, Offer            -> OfferAnswer
  trial,          // Any part of kTrialLoad     -> the same
  farewell,       // Farewell. Unasked, from a stopping donor, the way of its last reply to a heartbeat.
  audit,          // Audit, AuditItem[count]    -> AuditResult[count]
};

enum class Status : uint8_t {
  ok = 0,
  malformed,
  not_joined,     // The donor has seen no heartbeat from this incarnation of the host, or a newer one.
  no_room,        // grant: over the ceiling, or draining.
  no_such_copy,   // Also for another host's copy.
  no_such_page,   // read: the copy has no intact page of that version or later.
  bad_checksum,   // write
  working,        // sync, or a page of a write: under way or put off. Ask again, with the same id.
  other_home,     // heartbeat: a daemon of this boot may still run at another address.
  drain_unheard,  // grant: put off until the host has heard of every drain that the donor knows of.
  unknown_kind,   // The request is of a later release. Any status of a later release is a plain refusal.
  not_admitted,   // Only a donor may ask that, and the caller has shown no donor's key that counts here.
};

constexpr std::string_view why_host_is_refused(Status status) {
  if (status == Status::other_home) return "a daemon with the same state may still run at another address";
  if (status == Status::no_room) return "the donor has too many hosts; forget those that are gone";
  if (status == Status::not_joined) return "a later daemon has started from the same state";
  return "its release differs from the donor's";
}

struct Header {
  Kind kind{};
  Status status = Status::ok;  // Replies only. As a rule, nothing follows unless it is ok.
  uint16_t count = 0;
  // Replies only: the rate, in KiB/s, at which this caller may move bulk pages in the request's direction.
  uint32_t credit_kib_per_s = 0;
  uint64_t id = 0;  // Chosen by the caller, and echoed.
  // Requests: the host daemon's incarnation, which rises with every start of one boot.
  // Replies: the donor's generation, which changes whenever it may have lost a page that it acknowledged
  // (every start, and every damaged page found). It is read before the request is carried out.
  uint64_t stamp = 0;
};

}  // namespace farfence::wire
