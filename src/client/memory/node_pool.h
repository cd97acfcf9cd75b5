#pragma once

#include <cstddef>
#include <utility>

#include "client/os/message.h"
#include "client/os/pages.h"

namespace farfence::client {

// Nodes for the standard trees, from local memory and without malloc. It never shrinks.
class NodePool {
 public:
  static constexpr size_t kNodeBytes = 64;

  void* take() {
    if (spare_ != nullptr) return std::exchange(spare_, *static_cast<void**>(spare_));
    if (next_ == end_) {
      constexpr long kChunkBytes = 256 << 10;
      next_ = map_local(kChunkBytes);
      if (next_ < 0) stop_program({"cannot record a mapping: ", cause_of(next_)});
      end_ = next_ + kChunkBytes;
    }
    return reinterpret_cast<void*>(std::exchange(next_, next_ + kNodeBytes));
  }
  void give_back(void* node) { *static_cast<void**>(node) = std::exchange(spare_, node); }

 private:
  void* spare_ = nullptr;
  long next_ = 0;
  long end_ = 0;
};

template <typename T>
struct NodeAllocator {
  using value_type = T;

  explicit NodeAllocator(NodePool& from) : pool(&from) {}
  template <typename U>
  explicit NodeAllocator(const NodeAllocator<U>& other) : pool(other.pool) {}

  T* allocate(size_t /*one*/) {
    static_assert(sizeof(T) <= NodePool::kNodeBytes);
    return static_cast<T*>(pool->take());
  }
  void deallocate(T* node, size_t /*one*/) { pool->give_back(node); }
  bool operator==(const NodeAllocator&) const = default;

  NodePool* pool;
};

}  // namespace farfence::client
