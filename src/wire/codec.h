// Builds and takes apart messages without copying their pages.
#pragma once

#include <cstring>
#include <span>
#include <type_traits>
#include <vector>

#include "wire/transport.h"

namespace farfence::wire {

// Every part is a multiple of 8 bytes without padding, so parts stay aligned and leak nothing.
template <typename T>
concept Part = std::has_unique_object_representations_v<T> && sizeof(T) % 8 == 0 && alignof(T) <= 8;

// Reads parts in order from a message that is aligned to 8 bytes.
class Reader {
 public:
  explicit Reader(Bytes message) : rest_(message) {}

  // Null if the message is too short.
  template <Part T>
  const T* take() {
    const auto one = take<T>(1);
    return one.empty() ? nullptr : one.data();
  }

  // Empty if the message is too short.
  template <Part T>
  std::span<const T> take(size_t count) {
    if (count > rest_.size() / sizeof(T)) return {};
    const std::span parts(reinterpret_cast<const T*>(rest_.data()), count);
    rest_ = rest_.subspan(parts.size_bytes());
    return parts;
  }

  [[nodiscard]] Bytes rest() const { return rest_; }

 private:
  Bytes rest_;
};

// Appends parts to a buffer that is reused from message to message.
class Writer {
 public:
  Writer& clear() {
    bytes_.clear();
    return *this;
  }

  template <Part T>
  Writer& put(const T& part) {
    return put_all(std::span(&part, 1));
  }

  template <Part T>
  Writer& put_all(std::span<const T> parts) {
    const Bytes added = std::as_bytes(parts);
    bytes_.insert(bytes_.end(), added.begin(), added.end());
    return *this;
  }

  [[nodiscard]] Bytes bytes() const { return bytes_; }

 private:
  std::vector<std::byte> bytes_;
};

}  // namespace farfence::wire
