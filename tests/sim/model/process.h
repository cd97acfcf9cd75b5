// One process: everything about it that outlasts a host daemon, and the truth about its pages.
#pragma once

#include <bitset>
#include <string>

#include "channel/attach.h"
#include "host/paging/run_terms.h"
#include "host/replicas/replicas.h"
#include "sim/engine/stage.h"
#include "sim/model/memory.h"

namespace farfence::sim {

class Evictor;
class Program;
class Promises;

// A process's line to its host's daemon. Nothing comes of these while there is no daemon.
struct Bells {
  Task on_fault = [] {};
  Task on_doorbell = [] {};
};

struct Process {
  struct Move {
    uint32_t slot;
    size_t order;  // Its index.
    uint64_t issued;
  };

  Process(Stage& shared, Promises& judge, NodeId on, std::string called,
          std::shared_ptr<channel::RunSpec> of);
  ~Process();

  [[nodiscard]] channel::Channel& channel() const { return *channel_file.as<channel::Channel>(); }

  Stage& stage;
  Promises& promises;
  const NodeId host;
  const std::string name;
  const std::shared_ptr<channel::RunSpec> run;
  Bells bells;

  Memory memory;
  Mapping channel_file = Mapping::zeroed(sizeof(channel::Channel));
  Mapping record_file;  // A daemon borrows it.
  const host::PartitionRecord* record = nullptr;
  const host::ExtentMap* map = nullptr;  // Null while there is no daemon.
  std::unique_ptr<Process> unreported_child;
  std::unique_ptr<Process> early_child;  // Its snapshot has gone, so it waits for a later one.
  bool early_child_knocks = false;
  Instant stopped_until{};
  bool awaits_copies = false;  // Inside fork, so it has run nothing, and is promised nothing yet.
  bool has_exited = false;
  bool has_relatives = false;  // Its run has had other processes.
  bool is_owner = true;  // It began its run, and had used the reservation by the time that it first forked.

  // What the program has been promised. The host's own books are never consulted for these.
  std::bitset<kExtents> committed;
  std::bitset<kExtents> on_touch;  // Those of them that need no room until they are written.
  std::vector<Word> latest = std::vector<Word>(kPages);
  std::map<Page, Move> in_outbox;     // Moved out by the evictor, and not yet let go of.
  std::bitset<kPages> beyond_saving;  // At some moment, more donors had failed than the promises cover.

  std::unique_ptr<Evictor> evictor;
  std::unique_ptr<Program> program;
};

}  // namespace farfence::sim
