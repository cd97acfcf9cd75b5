// The kernel refuses to move a page that is pinned. But direct reads from some network file systems, and a
// FUSE server's reads, write through a mere reference. Such a page moves, and what they write later is lost.
//
// Used only by the evictor thread, whose descriptors it opens.
#pragma once

#include <cstddef>
#include <cstdint>

namespace farfence::client {

class HeldPages {
 public:
  enum class Answer : uint8_t { no, yes, unknown };

  // Before the thread is confined.
  void open(const char* process_directory = "/proc/self");

  // Whether such a read may have begun by now. It is cheap, and errs towards yes.
  bool are_possible();
  // Whether they are possible, and the test for them is forbidden. Then no dirty page could ever leave.
  bool cannot_be_found();
  // Whether the kernel holds any of these pages. It takes a millisecond, and interrupts every CPU.
  static Answer any_among(uintptr_t address, size_t bytes);

 private:
  void survey_mounts();
  [[nodiscard]] bool nfs_has_read_directly() const;
  [[nodiscard]] bool serves_fuse() const;

  long mounts_ = -1;
  long mount_statistics_ = -1;
  long descriptors_ = -1;
  bool surveyed_ = false;
  bool has_nfs_ = false;
  uint32_t fuse_mounts_ = 0;
  bool possible_ = false;  // For good.
  uint64_t fuse_mounted_at_ = 0;
  uint64_t looked_for_fuse_at_ = 0;
};

}  // namespace farfence::client
