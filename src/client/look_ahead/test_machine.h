// For tests: a machine that can read only the ranges which it is given.
#pragma once

#include <memory>
#include <set>
#include <span>
#include <vector>

#include "client/look_ahead/code.h"

namespace farfence::client::look {

struct TestMachine final : Pages {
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

  std::vector<std::span<const std::byte>> readable;
  std::set<uintptr_t> absent;
  std::set<uintptr_t> asked;  // Of those.
  std::unique_ptr<Code> code = std::make_unique<Code>();
  Machine machine{*this, *code};
};

}  // namespace farfence::client::look
