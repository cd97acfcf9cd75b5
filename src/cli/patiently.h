#pragma once

#include <memory>

#include "base/result.h"
#include "base/side_thread.h"

namespace farfence::cli {

// The Result of `ask`, or an error once that has waited a second for `source`. It then goes on by itself, so
// it must own whatever it uses.
template <typename Ask>
std::invoke_result_t<Ask> patiently(std::string_view source, Ask ask) {
  const auto answer = std::make_shared<std::invoke_result_t<Ask>>(fail(""));
  SideThread asker([answer, ask = std::move(ask)] {
    try {
      *answer = ask();
    } catch (const std::exception& error) {
      *answer = fail("{}", error.what());
    }
  });
  if (!asker.await_end(1s)) return fail("{} does not answer", source);
  return std::move(*answer);
}

}  // namespace farfence::cli
