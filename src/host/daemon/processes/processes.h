#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <vector>

#include "host/daemon/processes/ended_counts.h"
#include "host/daemon/processes/runs.h"

namespace farfence::host {

class ServedProcess;
struct ClientLink;
struct Heir;
struct Task;

// Every process on the host, from its attachment or birth to its end, as the door, commands and watches see
// them. Safe for any thread. ProcessTable has the rest.
class Processes : public RunProcesses {
 public:
  virtual Result<std::shared_ptr<ServedProcess>> start_new(std::shared_ptr<Run> run, Fd userfaultfd,
                                                           ClientLink link, uint64_t arena_address,
                                                           int pid) = 0;
  // Waits a little for the parent's daemon thread to report the fork. Null if there is no such child.
  virtual std::shared_ptr<ServedProcess> claim_child(uint64_t ticket) = 0;
  // Null if no snapshot has that ticket.
  virtual std::unique_ptr<Heir> find_heir(uint64_t ticket) const = 0;
  // Once it has an arena, with only the inheritance's pages in it. It can then be claimed.
  virtual void welcome(Heir& heir) = 0;
  // From here on the partition outlives the daemon, and ends with the evictor.
  virtual Result<> enrol(const std::shared_ptr<ServedProcess>& process, int pid, Task evictor,
                         const channel::Ready& ready) = 0;

  virtual Result<ClientLink> new_link() = 0;
  // Makes what the next processes will need. For a thread that nobody waits for.
  virtual void premake() = 0;

  [[nodiscard]] virtual std::vector<std::shared_ptr<ServedProcess>> list() const = 0;
  // For brief and frequent looks. Unlike a list, they keep no ended process's room from being freed unseen.
  virtual void look_at_each(absl::FunctionRef<void(ServedProcess&)> look) = 0;
  [[nodiscard]] virtual const Runs& runs() const = 0;
  // That list, and the counts of all that have left it, at one instant.
  struct Census {
    std::vector<std::shared_ptr<ServedProcess>> living;
    EndedCounts::ByName ended;
  };
  [[nodiscard]] virtual Census census() const = 0;
  // The children of fork that have yet to adopt their partitions. The list above leaves them out.
  [[nodiscard]] virtual std::vector<std::shared_ptr<ServedProcess>> newborn() const = 0;
};

}  // namespace farfence::host
