// How a process joins its host daemon, over a SOCK_SEQPACKET Unix socket that is closed afterwards.
//
//   open_run   Hello -> Answer.  Comes once the reservation is in hand. The run lasts while the caller's
//              process, or any that is attached or tied to it, lives. See tie.h.
//   attach     Hello -> Answer + [/dev/userfaultfd, channel, doorbell]
//              The process makes its userfaultfd (USERFAULTFD_IOC_NEW), and leaves UFFDIO_API to the daemon.
//   adopt      Hello -> Answer + [/dev/userfaultfd, channel, doorbell, a userfaultfd for each stripe]
//   refused_exec  Hello alone. The run could not start a program, which its operator should know.
//   then, after attach or adopt:
//              Ready + [userfaultfd, pidfd of the evictor thread (PIDFD_THREAD)] -> Answer
//   inherit    For a child whose parent has made a snapshot after the fork. It then goes on to adopt.
//              Hello -> Answer + [/dev/userfaultfd, a file of the dirty PageRanges]
//              For each stripe: Ready + [a new userfaultfd] -> Answer + [the one to use]
//              Ready, once it has registered its arena and dropped all other pages -> Answer
//
// After attach the process registers its arena itself, for missing and write-protect faults.
// The partition lasts as long as the evictor thread, which keeps the three descriptors named in Ready open
// for good, and those of its other stripes: a restarted daemon takes them again with pidfd_getfd, unaided.
//
// Each message keeps its size in every release. See growth.h.
#pragma once

#include <array>
#include <cstdint>

#include "base/text.h"
#include "channel/channel.h"

namespace farfence::channel {

inline constexpr uint32_t kProtocolVersion = 8;  // Additions leave it as it is.
inline constexpr const char* kDefaultSocketPath = "/run/farfence/host.sock";

inline constexpr size_t kMostDescriptors = 3 + kStripes;  // With one message.

enum class Class : uint32_t { unstated, latency, batch };
enum class Heap : uint8_t { far, local };
// For a page. The latency class spins. A thread that may move spins too: see MovedThread.
enum class Wait : uint8_t { by_class, spin, sleep, move };
enum class Commit : uint64_t { unstated, map, touch };  // When memory gets its room on donors.
// A run that started without it has not loaded the code, and so cannot turn it on.
enum class LookAhead : uint8_t { absent, on, off };
// Whether the user of a JVM or Node is told what to set. Only 0.7.0 used the second.
enum class Runtimes : uint8_t { suited, suited_in_cgroup, left_alone };

// A secret that the processes of one run share. The first Hello that bears it opens the run.
using RunToken = std::array<uint64_t, 2>;
// In their environment, where the token follows in hexadecimal.
inline constexpr std::string_view kRunVariable = "FARFENCE_RUN=";

struct RunSpec {
  Name name;
  uint64_t reserve_bytes = 0;
  uint64_t limit_bytes = 0;         // Of cache. Zero is no limit.
  uint64_t commit_limit_bytes = 0;  // Of far memory. Zero is no limit but the host's.
  Class run_class = Class::unstated;
  uint8_t divide_reservation = 0;  // Nonzero: among its processes, by need. Otherwise one of them owns it.
  uint8_t outlasts_exec = 0;       // Nonzero: a process's next program bears the token too.
  Heap heap = Heap::far;           // Only the run's processes read it, and the next.
  Wait wait = Wait::by_class;
  Features needs = kLeastFeatures;      // A daemon or a library that lacks one could not keep these terms.
  uint64_t paging_bits_per_second = 0;  // Each way. Zero is no cap.
  uint64_t copies = 0;                  // Of each page. Zero is the least.
  uint64_t headroom_bytes = 0;          // For pins, locks and children, beyond what every run has.
  Name owner;                           // The program that is to own the reservation, if the user says.
  uint64_t compress = 0;                // Nonzero: its pages are compressed before they are sealed.
  uint64_t attaches_late = 0;           // Nonzero: a process attaches only once it needs far memory.
  Commit commit = Commit::unstated;     // The host's default.
  uint64_t reserve_room_bytes = 0;      // On donors.
  uint64_t small_heaps = 0;             // How many places its tie has. Zero is no limit. See tie.h.
  uint32_t slowdown_thousandths = 0;    // Its goal, such as 1050. Zero is none.
  uint32_t room_wait_ms = 0;            // How long it may stand in line for its reserved room. See RoomLine.
  LookAhead look_ahead = LookAhead::absent;
  uint8_t skips_unchanged = 0;  // Nonzero: see RunTerms.
  Runtimes runtimes = Runtimes::suited;
  Spare<5> spare{};  // Its size is fixed, so give each new field as few bytes as will do, the wider first.

  void set_goal(uint32_t thousandths) {
    slowdown_thousandths = thousandths;
    needs = thousandths != 0 ? needs | kGoals : needs & ~kGoals;
  }
  [[nodiscard]] size_t copies_wanted() const { return copies != 0 ? copies : kLeastCopies; }
  [[nodiscard]] bool is_latency_class() const {
    if (run_class != Class::unstated) return run_class == Class::latency;
    return reserve_bytes != 0 || slowdown_thousandths != 0;
  }
};

// Where a run is, as its launcher says. Only for people. Both are empty outside a container.
struct Container {
  Name name;
  FixedText<128> pod;  // NAMESPACE/NAME
};

enum class Purpose : uint32_t { open_run = 1, attach, adopt, refused_exec, inherit };

struct Hello {
  uint32_t version = kProtocolVersion;
  Purpose purpose{};
  RunToken token{};
  RunSpec spec;
  uint64_t ticket = 0;    // adopt: from fork_begin.
  Features features = 0;  // The library's.
  Release release;
  FixedText<320> reason;        // refused_exec
  Container container;          // open_run
  uint64_t standard_error = 0;  // open_run: as mark_of_file has it.
  uint64_t waited_ms = 0;       // open_run: in line, so far.
  Spare<176> spare{};
};

struct Ready {
  uint64_t arena_address = 0;
  // Numbers in the evictor thread's descriptor table.
  int32_t userfaultfd = -1;
  int32_t channel = -1;
  int32_t doorbell = -1;
  int32_t is_alone = 0;  // Nonzero outside a run. See removals.h.
  uint64_t stripe = 0;   // inherit
  Spare<480> spare{};    // A daemon records this too, for its successors.
};

// What the host's configuration makes of a run. A daemon before 0.7.1 leaves it zero.
struct Standing {
  uint32_t is_service = 0;
  uint32_t reserved_frames = 0;  // If it has a configured reservation now.
};

struct Answer {
  Refusal refusal = Refusal::none;
  FixedText<252> reason;
  Features features = 0;  // The daemon's.
  StripeSet stripes = 0;  // adopt
  Standing standing;      // open_run, attach
  Spare<236> spare{};
};

static_assert(sizeof(RunSpec) == 248 && sizeof(Hello) == 1024 && sizeof(Ready) == 512 &&
              sizeof(Answer) == 512);

}  // namespace farfence::channel
