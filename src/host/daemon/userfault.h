#pragma once

#include <vector>

#include "base/fd.h"
#include "host/paging/process.h"

namespace farfence::host {

// A client's arena, through its userfaultfd.
class Userfault final : public AddressSpace {
 public:
  Userfault(Fd descriptor, uint64_t arena_address) : fd_(std::move(descriptor)), arena_(arena_address) {}

  // The handshake that a new descriptor needs. The fork event makes it a privileged one.
  static Result<> enable(int fd);

  [[nodiscard]] int fd() const { return fd_.get(); }

  struct Reports {
    std::vector<Fault> faults;
    int last_thread = 0;  // Of the last fault, by its id in the process's own namespace.
    Fd child;             // The descriptor of a child of fork. Reading stops at one.
  };
  // Blocks if the client has cleared O_NONBLOCK; a descriptor made by fork refuses RWF_NOWAIT.
  void read_reports(Reports& reports, size_t most);
  [[nodiscard]] bool has_reports() const;

  // While one lives, its thread's calls wake nobody, but list the pages whose waiters are to be woken.
  class DeferredWakes {
   public:
    explicit DeferredWakes(std::vector<PageRange>& pages);
    DeferredWakes(const DeferredWakes&) = delete;
    ~DeferredWakes();
  };

  // Until the last thread has left the address space, closing the descriptor would show it zeros.
  [[nodiscard]] bool address_space_lives() const;
  // What the kernel has mapped in these extents.
  [[nodiscard]] Result<std::vector<ResidentRun>> resident(int tid,
                                                          const absl::btree_set<Extent>& extents) const;

  Installed install(PageRange pages, const std::byte* contents, bool writable) override;
  bool unprotect(Page page) override;
  bool poison(Page page) override;
  void wake(PageRange pages) override;

 private:
  [[nodiscard]] uint64_t address_of(Page page) const { return arena_ + uint64_t{page} * kPageBytes; }

  Fd fd_;
  uint64_t arena_;
};

}  // namespace farfence::host
