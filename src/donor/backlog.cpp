#include "donor/backlog.h"

#include <xxhash.h>

#include "wire/codec.h"
#include "wire/pages.h"

namespace farfence::donor {

void Backlog::add(const net::Request& request) {
  const Bytes message = request.message;
  const auto [found, is_new] = queues_.try_emplace(request.path.session);
  Queue& queue = found->second;
  if (queue.bytes >= kMostBytesOfHost) return;
  const uint64_t digest =
      XXH3_64bits_withSeed(message.data(), message.size(), request.path.session + request.path.lane);
  if (!digests_.insert(digest).second && !is_new) return;
  queue.requests.push_back({KeptRequest(request), digest});
  queue.bytes += message.size();
  if (is_new) turns_.push_back(request.path.session);
}

std::optional<KeptRequest> Backlog::take() {
  while (!turns_.empty()) {
    const uint64_t session = turns_.front();
    turns_.pop_front();
    Queue& queue = queues_.at(session);
    if (queue.turns_owed != 0) {
      --queue.turns_owed;
      turns_.push_back(session);
      continue;
    }
    Waiting first = std::move(queue.requests.front());
    queue.requests.pop_front();
    digests_.erase(first.digest);
    queue.bytes -= first.request.message.size();
    const size_t pages = wire::header_of(first.request.message).count;
    queue.turns_owed = std::clamp<size_t>(pages, 1, wire::kMaxPagesPerMessage) - 1;
    if (queue.requests.empty()) {
      queues_.erase(session);
    } else {
      turns_.push_back(session);
    }
    return std::move(first.request);
  }
  return std::nullopt;
}

}  // namespace farfence::donor
