// Builds and takes apart messages, without copying their pages.
//
// A message is a head of *parts*, which are plain structs, and then a payload of bare bytes. The head says
// how long its parts are, so a release can add members at the end of a part, and parts at the end of a head.
// A reader ignores what it does not know, and reads as zeros the members that the writer did not know.
// docs/protocol.md, "Growth", has the rules.
#pragma once

#include <algorithm>
#include <cstring>
#include <forward_list>
#include <optional>
#include <span>
#include <type_traits>
#include <vector>

#include "wire/header.h"
#include "wire/transport.h"

namespace farfence::wire {

// A multiple of 8 bytes without padding, so parts stay aligned and leak nothing.
template <typename T>
concept Part = std::has_unique_object_representations_v<T> && sizeof(T) % 8 == 0 && alignof(T) <= 8;

// It belongs to the payload, and so can never grow.
template <typename T>
concept PayloadPart = Part<T> && T::kIsPayload;

// Precedes each series of parts of one size.
struct Run {
  uint16_t part_bytes = 0;
  uint16_t count = 0;
  uint32_t is_last = 0;  // The payload follows it.
};

// A part as this release knows it, from the bytes that another sent.
template <Part T>
T resized(Bytes sent) {
  T part;
  auto* const bytes = reinterpret_cast<std::byte*>(&part);
  if (sent.size() >= sizeof part) {
    std::memcpy(bytes, sent.data(), sizeof part);
  } else {
    std::fill(std::ranges::copy(sent, bytes).out, bytes + sizeof part, std::byte{});
  }
  return part;
}

// Reads parts in order from a message that is aligned to 8 bytes. They last as long as the message and the
// reader both do.
class Reader {
 public:
  explicit Reader(Bytes message) : place_{message} {}

  // Null if the message has no more.
  template <Part T>
  const T* take() & {
    return take<T>(1).data();
  }

  // Empty if the message has fewer.
  template <Part T>
  std::span<const T> take(size_t count) & {
    if (count == 0 || !place_.find_part() || count > place_.run.count) return {};
    const size_t part_bytes = place_.run.part_bytes;
    const Bytes sent = place_.pass(count);
    if (part_bytes != sizeof(T)) [[unlikely]]
      return resize_all<T>(sent, part_bytes);
    return {reinterpret_cast<const T*>(sent.data()), count};
  }

  template <PayloadPart T>
  std::span<const T> take(size_t count) & {
    const Bytes payload = rest();
    if (count == 0 || count > payload.size() / sizeof(T)) return {};
    place_ = {payload.subspan(count * sizeof(T)), {.is_last = 1}};
    return {reinterpret_cast<const T*>(payload.data()), count};
  }

  // What is left of the payload.
  [[nodiscard]] Bytes rest() const {
    Place place = place_;
    while (place.find_part()) place.pass(place.run.count);
    return place.unread;
  }

 private:
  struct Place {
    Bytes unread;
    Run run;  // Counts the parts that are left.

    // False at the end of the head. A message ends where its head is malformed.
    bool find_part() {
      if (run.count != 0) return true;
      if (run.is_last != 0) return false;
      if (unread.size() >= sizeof run) {
        std::memcpy(&run, unread.data(), sizeof run);
        unread = unread.subspan(sizeof run);
        const size_t bytes = size_t{run.part_bytes} * run.count;
        if (bytes != 0 && bytes <= unread.size() && run.part_bytes % 8 == 0) return true;
      }
      *this = {{}, {.is_last = 1}};
      return false;
    }

    Bytes pass(size_t count) {
      const Bytes passed = unread.first(count * run.part_bytes);
      unread = unread.subspan(passed.size());
      run.count -= count;
      return passed;
    }
  };

  template <Part T>
  [[gnu::noinline]] std::span<const T> resize_all(Bytes sent, size_t part_bytes) {
    const size_t count = sent.size() / part_bytes;
    T* const parts = reinterpret_cast<T*>(resized_.emplace_front(count * sizeof(T)).data());
    for (size_t index = 0; index < count; ++index)
      std::construct_at(parts + index, resized<T>(sent.subspan(index * part_bytes, part_bytes)));
    return {parts, count};
  }

  Place place_;
  std::forward_list<std::vector<std::byte>> resized_;
};

// Of no kind if the message is malformed.
inline Header header_of(Bytes message) {
  Reader reader(message);
  const auto* header = reader.take<Header>();
  return header != nullptr ? *header : Header{};
}

// Appends parts to a buffer that is reused from message to message.
class Writer {
 public:
  Writer& clear() {
    bytes_.clear();
    run_ = {};
    return *this;
  }

  template <Part T>
  Writer& put(const T& part) {
    return put_all(std::span(&part, 1));
  }

  template <Part T>
  Writer& put_all(std::span<const T> parts) {
    static_assert(sizeof(T) <= UINT16_MAX);
    if (!PayloadPart<T> && !parts.empty()) count_in(sizeof(T), parts.size());
    const Bytes added = std::as_bytes(parts);
    bytes_.insert(bytes_.end(), added.begin(), added.end());
    return *this;
  }

  [[nodiscard]] Bytes bytes() const { return bytes_; }

 private:
  void count_in(uint16_t part_bytes, size_t count) {
    if (run_.part_bytes != part_bytes) {
      run_.is_last = 0;
      if (run_.count != 0) store_run();
      run_ = {.part_bytes = part_bytes, .is_last = 1};
      run_at_ = bytes_.size();
      bytes_.resize(run_at_ + sizeof run_);
    }
    run_.count += count;
    store_run();
  }
  void store_run() { std::memcpy(&bytes_[run_at_], &run_, sizeof run_); }

  std::vector<std::byte> bytes_;
  Run run_;  // The last.
  size_t run_at_ = 0;
};

}  // namespace farfence::wire
