// A whole status has a row for every node that its author knows, so a fleet's have hosts × donors together.
// If the request has "brief", the rows that show nothing wrong are left out. Either kind of status has a
// "digest" of whom it knows. So one whole status tells what all the brief ones with its digest have left out.
//
// The request may also have:
//   "hosts"      the buckets of hosts whose rows a donor is to keep in any case
//   "processes"  "sizes", if a host is to leave out their counters; or a RunChoice
#pragma once

#include <string_view>

#include "admin/protocol.h"

namespace farfence::admin {

// So few that a request can name them all.
unsigned bucket_of_host(std::string_view identity);

// Each turns a whole status into the one that was asked for.
Json abridge_host_status(Json status, const Json& request);
Json abridge_donor_status(Json status, const Json& request);

}  // namespace farfence::admin
