// What operators can ask of a host. Safe for any thread; a command may take seconds.
#pragma once

#include "admin/protocol.h"
#include "wire/transport.h"

namespace farfence {

class Members;

namespace net {
class Caller;
}

namespace host {

class Admission;
class AttachWaits;
class Cache;
class Fleet;
class MemoryCgroups;
class Processes;
class RoomLine;
class Runs;
class Sampler;
class StallWatch;
struct HostOptions;

// All that commands look at or change.
struct HostParts {
  const HostOptions& options;
  CallerId id;
  Fleet& fleet;
  Members& members;
  Cache& cache;
  Runs& runs;
  Admission& admission;
  Processes& processes;
  const net::Caller& caller;
  const Sampler& sampler;
  const AttachWaits& attach_waits;
  const StallWatch& stalls;
  const MemoryCgroups& cgroups;
  RoomLine& room_line;
};

admin::Json answer_command(const HostParts& host, const admin::Json& request);

}  // namespace host
}  // namespace farfence
