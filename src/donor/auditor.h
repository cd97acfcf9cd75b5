#pragma once

#include <deque>
#include <mutex>

#include "donor/responder.h"
#include "donor/store/store.h"

namespace farfence::donor {

// Answers audits. Those of pages read whole copies, and after a restart every host asks at once. So they
// queue for `tick`, where no write waits behind them. Safe for any thread.
class Auditor {
 public:
  struct Request {
    CallerId owner{};
    uint64_t id = 0;
    net::ReturnPath path;
    wire::Audit audit;
    std::vector<wire::AuditItem> items;
  };

  explicit Auditor(Store& store) : store_(store) {}

  // Gives ok if it has answered, and `working` if `tick` is to.
  wire::Status on_request(Request request, Responder& responder);
  // Answers one at most, and few while it is to `give_way`. Returns when to call it again.
  Instant tick(bool give_way, Instant now, Responder& responder);

 private:
  void answer(const Request& request, Responder& responder) const;

  Store& store_;
  std::mutex mutex_;
  std::deque<Request> queue_;
  Instant last_began_{};
};

}  // namespace farfence::donor
