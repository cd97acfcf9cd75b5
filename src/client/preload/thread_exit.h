// When a thread ends or calls exec, the kernel marks the robust mutexes that it holds, and clears the word
// that its joiner waits on. No far page can be fetched for that.
#pragma once

#include "client/attachment.h"
#include "client/preload/robust_mutexes.h"

namespace farfence::client {

// Not every end is seen, so a far word is kept from the start. For a clone that shares memory.
void keep_childs_tid_word(const Arena& arena, SystemCall& call);
long handle_set_tid_address(const Arena& arena, uintptr_t word);

// The kernel would skip an absent or clean page, so the thread does both itself. Returns only if the kernel
// can be left to end the thread.
void prepare_thread_exit(const Arena& arena, int status);

// In exec the kernel would wait for such a page, with the evictor dead. They are resident while this lives.
class PagesForExec {
 public:
  explicit PagesForExec(const Attachment& attachment);
  ~PagesForExec();
  PagesForExec(const PagesForExec&) = delete;

 private:
  void visit_all(AddressVisitor visit) const;

  const Arena& arena_;
  bool needed_;
};

}  // namespace farfence::client
