// A store's headers and records. Each is written twice: in the medium, and in this process's memory. Nothing
// reads the medium's again until the next start, so damage there would otherwise stay hidden until then.
#pragma once

#include <mutex>

#include "base/mapping.h"
#include "donor/store/layout.h"

namespace farfence::donor {

// Not safe for several threads: the store locks it. But one may write while another mends.
class Tables {
 public:
  // Takes what is in the medium for right.
  explicit Tables(const Medium& medium);

  // After the medium has grown, or before it shrinks. Further records must be empty.
  void set_records(uint32_t records);

  // Each takes a place in the medium.
  template <typename Record>
  void write(Record& place, const Record& record, uint64_t check) {
    const std::lock_guard lock(in_step_);
    layout::write_record(place, record, check);
    layout::write_record(twin_of(place), record, check);
  }
  void write(uint64_t& word, uint64_t value) {
    const std::lock_guard lock(in_step_);
    layout::store_in_order(word, value);
    twin_of(word) = value;
  }
  // In turn, so that one is whole at every moment.
  void write_in_headers(uint64_t layout::Header::* word, uint64_t value);

  // As it was last written.
  [[nodiscard]] const layout::CopyRecord& read(layout::CopyRecord& place) { return twin_of(place); }

  // Each writes again what has changed in the medium, and returns whether anything had.
  bool mend_all() { return mend(0, pages_); }
  bool mend_next();

 private:
  template <typename Part>
  Part& twin_of(Part& place) {
    return *reinterpret_cast<Part*>(twin_at(reinterpret_cast<std::byte*>(&place)));
  }
  [[nodiscard]] std::byte* twin_at(const std::byte* place) const;
  [[nodiscard]] std::byte* page_in_medium(size_t page) const;
  bool mend(size_t first_page, size_t end);

  std::byte* start_;
  Mapping twins_;       // The front, and then each group's records.
  std::mutex in_step_;  // Held while a write has reached only one of the two.
  size_t pages_;
  size_t next_page_ = 0;
};

}  // namespace farfence::donor
