#include "donor/copier.h"

#include "base/scheduling.h"
#include "base/thread_room.h"
#include "base/vital_step.h"

namespace farfence::donor {
namespace {

constexpr size_t kMostBytesOfProcess = 1 << 20;  // Any more are mostly resends.

// This fits in what a donor asks for beside its store: see memory_for_store.
size_t most_bytes(const Store& store) {
  return std::clamp<size_t>(store.capacity_extents() * (kExtentBytes / 128), 8 << 20, 64 << 20);
}

}  // namespace

Copier::Copier(Store& store, net::Listener& listener, size_t threads, Serve serve)
    : store_(store), serve_(std::move(serve)) {
  while (threads_.size() < threads) {
    threads_.emplace_back([this, &listener](const std::stop_token& stop) {
      begin_thread("donor-copy");
      set_precedence(Precedence::ordinary);
      work(stop, *listener.open_port(Traffic::bulk));
    });
  }
}

std::optional<Store::Clone> Copier::first_clone(const net::Request& request) const {
  wire::Reader reader(request.message);
  const auto* header = reader.take<wire::Header>();
  if (header == nullptr || header->kind != wire::Kind::write) return std::nullopt;
  return store_.first_clone(request.caller, reader.take<wire::PageItem>(header->count));
}

bool Copier::defer(const net::Request& request) {
  const auto clone = first_clone(request);
  if (!clone) return false;
  const size_t bytes = request.message.size();
  KeptRequest write(request);

  const std::lock_guard lock(mutex_);
  if (bytes_ >= most_bytes(store_)) return true;
  const auto [queue, is_new] = queues_.try_emplace(clone->ticket / wire::kTicketsOfProcess);
  if (queue->second.bytes >= kMostBytesOfProcess) return true;
  queue->second.writes.push_back(std::move(write));
  queue->second.bytes += bytes;
  bytes_ += bytes;
  if (is_new) {
    turns_.push_back(queue->first);
    turn_added_.notify_one();
  }
  return true;
}

void Copier::work(const std::stop_token& stop, net::ListenerPort& port) {
  std::unique_lock lock(mutex_);
  while (turn_added_.wait(lock, stop, [&] { return !turns_.empty(); }) && !stop.stop_requested()) {
    const uint64_t process = turns_.front();
    turns_.pop_front();
    Queue& queue = queues_.at(process);
    const net::Request& request = queue.writes.front();
    lock.unlock();
    const VitalStep step;
    const auto clone = first_clone(request);
    const bool ready = !clone || !store_.separate({request.caller, clone->copy}) || !first_clone(request);
    if (ready) serve_(port, request);
    lock.lock();
    if (ready) {
      queue.bytes -= request.message.size();
      bytes_ -= request.message.size();
      queue.writes.pop_front();
    }
    if (queue.writes.empty()) {
      queues_.erase(process);
    } else {
      turns_.push_back(process);
    }
  }
}

}  // namespace farfence::donor
