#include "sim/model/memory.h"

#include <cstring>

#include "host/paging/page_table.h"

namespace farfence::sim {

using State = Frame::State;

void fill_page(std::byte* page, Word word) {
  std::memcpy(page, &word, sizeof(word));
  for (size_t done = sizeof(word); done < kPageBytes; done *= 2) std::memcpy(page + done, page, done);
}

Word word_in(const std::byte* page) {
  Word word = 0;
  std::memcpy(&word, page, sizeof(word));
  return std::memcmp(page, page + sizeof(word), kPageBytes - sizeof(word)) == 0 ? word : kRubbish;
}

Memory::Touch Memory::touch(Page page, bool write, Actor& thread) {
  const Frame& frame = frames_.at(page);
  if (frame.state == State::poisoned) return Touch::bus_error;
  if (frame.state == State::writable || (frame.mapped() && !write)) return Touch::done;
  unread_.push_back({.page = page, .write = write, .protection = frame.mapped()});
  sleepers_.push_back({page, &thread});
  return Touch::blocked;
}

void Memory::unmap(Page page) {
  Frame& frame = frames_.at(page);
  if (frame.mapped()) --mapped_;
  frame = {.read_only = frame.read_only};
}

void Memory::inherit(const Memory& parent) {
  frames_ = parent.frames_;
  mapped_ = parent.mapped_;
  for (Frame& frame : frames_) frame.pinned = false;
}

std::vector<host::ResidentRun> Memory::resident(PageRange pages) const {
  std::vector<host::ResidentRun> runs;
  for (Page page = pages.first; page < std::min(pages.end(), kPages); ++page) {
    if (frames_[page].mapped()) runs.push_back({{page, 1}, frames_[page].state == State::writable});
  }
  return runs;
}

Memory::Installed Memory::install(PageRange pages, const std::byte* contents, bool writable) {
  Installed installed;
  for (; installed.pages < pages.count; ++installed.pages) {
    const Page page = pages.first + installed.pages;
    if (forking || page >= kPages || frames_[page].mapped()) {
      installed.stop = forking || page >= kPages ? Stop::refused : Stop::present;
      break;
    }
    frames_[page].word = word_in(contents + installed.pages * kPageBytes);
    frames_[page].state = writable ? State::writable : State::write_protected;
    ++mapped_;
  }
  wake({pages.first, installed.pages});
  return installed;
}

bool Memory::unprotect(PageRange pages) {
  if (forking || pages.end() > kPages) return false;
  for (Page page = pages.first; page < pages.end(); ++page) {
    if (frames_[page].mapped()) frames_[page].state = State::writable;
  }
  wake(pages);
  return true;
}

bool Memory::protect(PageRange pages) {
  for (Page page = pages.first; page < pages.end(); ++page) {
    Frame& frame = frames_.at(page);
    if (frame.state != State::writable) continue;
    frame.state = State::write_protected;
    frame.was_writable = true;
  }
  return true;
}

bool Memory::poison(Page page) {
  if (forking || page >= kPages || frames_[page].state != State::absent) return false;
  frames_[page].state = State::poisoned;
  wake({page, 1});
  return true;
}

// A thread that wakes takes back its report, if that has not been read.
void Memory::wake(PageRange pages) {
  std::erase_if(unread_, [&](const host::Fault& fault) { return pages.contains(fault.page); });
  std::erase_if(sleepers_, [&](const Sleeper& sleeper) {
    if (pages.contains(sleeper.page)) sleeper.thread->wake();
    return pages.contains(sleeper.page);
  });
}

}  // namespace farfence::sim
