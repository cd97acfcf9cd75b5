#pragma once

#include <map>

#include "host/link/retries.h"
#include "host/paging/context.h"
#include "host/paging/lane.h"
#include "host/replicas/inquest.h"

namespace farfence::host {

// Reads a copy's unread pages (see ExtentMap) only to see that they open, which no donor can tell.
//
// Slowly it also *patrols* all the others, so that no forgery counts as a copy for good.
//
// A page that keeps failing is forged. It is then read from the other copies, and the first that opens is
// written over it, under the same version. So nothing is dropped, and a false alarm does no harm.
//
// If no copy has one that opens, the page is lost. A bad link looks the same in ordinary replies, so the last
// round asks for replies that the donors vouch for byte by byte, and only those count.
class ReadBack {
 public:
  ReadBack(Context& context, StoredPages& pages) : context_(context), pages_(pages) {}

  // Whether a reply to a read is for `on_reply`.
  static constexpr bool asked(const wire::Header& header) { return (header.id & kOwnFlag) != 0; }

  // Returns when to call again. It uses the lane's sealed pages until the lane's requests are flushed.
  Instant step(Lane& lane, Instant now);
  void on_reply(const Lane& lane, Instant now);

 private:
  static constexpr uint64_t kOwnFlag = uint64_t{1} << 33;  // Above those of Flights::id_of.

  struct Wanted {
    uint16_t offset = 0;
    wire::Version version = 0;
  };
  struct Mend : Wanted {
    std::array<std::byte, kPageBytes> plain{};
  };
  // One pass over one copy, a message at a time.
  struct Job {
    CopyRef copy{};
    uint16_t next_offset = 0;
    bool suspected = false;        // The copy was, when the pass began.
    std::vector<Wanted> batch;     // Those of its pages that have yet to open there.
    unsigned failures = 0;         // Of the batch.
    std::vector<CopyRef> sources;  // Yet to be asked for the batch, after enough failures. The last is next.
    std::vector<Mend> mends;       // To be written.
    unsigned rounds = 0;           // Of asking the sources.
    bool unmended = false;         // Some page stays forged.
    // Only in the last round. Its sources are those that have answered for every page of the batch.
    std::optional<Inquest::Question> question;
    PageSet opened_elsewhere;
    uint16_t request = 0;
    Sendings unanswered;
    Instant due{};

    [[nodiscard]] CopyRef asked() const { return sources.empty() ? copy : sources.back(); }
  };

  // Returns when to call again.
  Instant patrol(Instant now);
  void start_jobs(Instant now);
  // False if the pass is over.
  bool choose_batch(Extent extent, Job& job);
  void end_pass(Extent extent, const Job& job, Instant now);
  void write_mends(Extent extent, Job& job, Lane& lane, Instant now);
  void ask(Extent extent, Job& job, Lane& lane, Instant now);
  void take_own_pages(Extent extent, Job& job, const OpenedReply& reply);
  static void take_sources_pages(Extent extent, Job& job, const OpenedReply& reply);
  void seek_sources(Extent extent, Job& job);
  void give_up_batch(Extent extent, Job& job, const Inquest::Question& question);

  Context& context_;
  StoredPages& pages_;
  Inquest inquest_{context_.map, context_.fleet};
  std::map<CopyOfExtent, Job> jobs_;
  std::deque<std::pair<Instant, CopyOfExtent>> rests_;  // After a pass that left pages unread, until then.
  absl::btree_set<CopyOfExtent> resting_;
  LinkScheduler::Turn turn_;
  uint16_t last_request_ = 0;
};

}  // namespace farfence::host
