// For tests: a machine that can read only the ranges which it is given.
#pragma once

#include <sys/mman.h>

#include <memory>
#include <set>
#include <span>
#include <vector>

#include "client/look_ahead/code.h"

namespace farfence::client::look {

struct TestMachine final : Pages {
  struct Room {
    Room()
        : bytes(static_cast<std::byte*>(
                    mmap(nullptr, Code::kRoomBytes, kReadWrite | PROT_EXEC, kAnonymous, -1, 0)),
                Code::kRoomBytes) {}
    Room(const Room&) = delete;
    ~Room() { munmap(bytes.data(), bytes.size()); }

    std::span<std::byte, Code::kRoomBytes> bytes;
  };

  const std::byte* find(uintptr_t page) override {
    for (const std::span<const std::byte> range : readable) {
      const auto start = reinterpret_cast<uintptr_t>(range.data());
      if (page - page_start(start) < range.size() + (start % kPageBytes) && !absent.contains(page))
        return reinterpret_cast<const std::byte*>(page);
    }
    if (absent.contains(page) && asked.insert(page).second) ++machine.finds;
    return nullptr;
  }
  void note_write(uintptr_t /*page*/) override {}
  void note_code(uintptr_t /*page*/) override {}

  std::vector<std::span<const std::byte>> readable;
  std::set<uintptr_t> absent;
  std::set<uintptr_t> asked;  // Of those.
  Room room;
  std::unique_ptr<Code, decltype(&free)> code{new (calloc(1, sizeof(Code))) Code(room.bytes), free};
  Machine machine{*this};
};

}  // namespace farfence::client::look
