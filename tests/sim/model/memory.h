// The kernel's side of one process's arena: what is mapped, and who waits for what. A page's contents are one
// word, repeated.
#pragma once

#include "host/paging/process.h"
#include "sim/engine/schedule.h"

namespace farfence::sim {

// Programs use only the start of their arena.
inline constexpr Extent kExtents = 4;
inline constexpr Page kPages = kExtents * kExtentPages;

using Word = uint64_t;
inline constexpr Word kRubbish = 0xbadbadbadbad;

void fill_page(std::byte* page, Word word);
// kRubbish if the page is not one word repeated.
Word word_in(const std::byte* page);

struct Frame {
  enum class State : uint8_t { absent, poisoned, write_protected, writable };

  Word word = 0;
  State state = State::absent;
  bool pinned = false;
  bool was_writable = false;  // Or counts as if it had been. It is write-protected now.
  bool read_only = false;     // Its mapping. A page cannot be moved out of one.

  [[nodiscard]] bool mapped() const { return state >= State::write_protected; }
  [[nodiscard]] bool dirty() const { return state == State::writable || was_writable; }
};

class Memory final : public host::AddressSpace {
 public:
  enum class Touch : uint8_t { done, blocked, bus_error };

  // For the program. A thread that is blocked is woken to touch the page again.
  Touch touch(Page page, bool write, Actor& thread);
  Frame& operator[](Page page) { return frames_.at(page); }
  const Frame& operator[](Page page) const { return frames_.at(page); }
  void unmap(Page page);
  [[nodiscard]] uint64_t mapped() const { return mapped_; }
  void inherit(const Memory& parent);

  // For the daemon.
  std::vector<host::Fault> read_faults() { return std::exchange(unread_, {}); }
  [[nodiscard]] std::vector<host::ResidentRun> resident(PageRange pages) const;  // Page by page.
  Installed install(PageRange pages, const std::byte* contents, bool writable) override;
  bool unprotect(PageRange pages) override;
  bool protect(PageRange pages) override;
  bool poison(Page page) override;
  void wake(PageRange pages) override;

  bool forking = false;  // Calls that change mappings are refused meanwhile.

 private:
  struct Sleeper {
    Page page;
    Actor* thread;
  };

  std::vector<Frame> frames_{kPages};
  uint64_t mapped_ = 0;
  std::vector<host::Fault> unread_;
  std::vector<Sleeper> sleepers_;
};

}  // namespace farfence::sim
