// Carries far pages' contents to other addresses. A page's place on the donors follows from its address, so
// only a resident page can move. The others are copied. Either way the new page is dirty.
//
// A page arrives whole, or its readers wait. It is copied only once no thread or device can write to it,
// which a flush shows. No page is ever more accessible than its source.
#pragma once

#include "client/memory/long_call.h"

namespace farfence::client {

// Used under the host link's mutex. Results are zero or a negative errno. A source has one protection, is
// not locked, and is executable only if it is not writable.
class Mover {
 public:
  // A page that moves takes its holders along, so it must be able to move all the way.
  enum class Means : uint8_t { copies, moves_too };

  // From now on, other threads can only read what is left of the source. They wait for the rest.
  Mover(Arena& arena, PageRange source, Means means);
  ~Mover();
  Mover(const Mover&) = delete;

  // Maps these free pages, and carries the source to their start. If it fails, nothing has changed.
  long take_to(PageRange vacant, int protection);
  // These three may follow it, and leave its pages mapped. If one fails, they still hold the contents.
  long pass_on(PageRange to, int protection);
  long pass_out(uintptr_t address, size_t bytes, int protection);
  void put_back();

 private:
  enum class Users : uint8_t { caller, any };

  bool take_room(PageRange from, Page to);
  bool has_room(Page page);
  long carry(PageRange from, Page to, Users users);
  void carry_surely(PageRange from, Page to);
  long carry_first(PageRange run, Page to, Users users);
  uint32_t move(PageRange run, Page to, Users users);
  long copy(PageRange run, Page to, Users users);
  void vacate_until(Page end, Users users);

  Arena& arena_;
  const PageRange source_;
  const Means means_;
  bool has_moved_ = false;  // So a page that was taken may have a holder.
  Extent with_room_ = kArenaExtents;
  Hold writes_;
  Hold vacated_;     // The start of the source, where pages may be gone.
  PageRange taken_;  // Where those pages are.
};

}  // namespace farfence::client
