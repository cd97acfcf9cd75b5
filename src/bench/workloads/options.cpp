#include "bench/workloads/options.h"

#include <fmt/core.h>

namespace farfence::bench {

WorkloadOptions WorkloadOptions::defaults(Kind kind) {
  switch (kind) {
    case Kind::graph:
      // A query misses 0.5 times, so at 70 us a miss this rate keeps the service about a quarter busy.
      return {.kind = kind, .bytes = 128 * kMiB, .writes = 0.05, .rate = 5000, .warm_up = 32};
    case Kind::scan:
      return {.kind = kind, .bytes = kGiB, .warm_up = 0.125};
    case Kind::forker:
      return {.kind = kind, .bytes = 2 * kGiB, .threads = 2};
    case Kind::join:
      return {.kind = kind, .bytes = 512 * kMiB};
    case Kind::random:
      break;
  }
  return {.kind = kind, .bytes = 512 * kMiB, .writes = 0.05, .warm_up = 0.125};
}

uint64_t WorkloadOptions::most_bytes() const {
  if (kind == Kind::join) return (2 * bytes) + (256 * kMiB);
  return kind == Kind::forker ? 3 * bytes
                              : bytes + sparse_bytes;  // The last child's copies may not yet be free.
}

std::vector<std::string> WorkloadOptions::arguments() const {
  std::vector<std::string> words = {
      std::string(kKindNames.at(static_cast<size_t>(kind))),
      fmt::format("--size={}", bytes),
      fmt::format("--seed={}", seed),
      fmt::format("--writes={}", writes),
      fmt::format("--rate={}", rate),
      fmt::format("--warm-up={}", warm_up),
  };
  if (kind == Kind::scan) {
    words.push_back(fmt::format("--order={}", kOrderNames.at(static_cast<size_t>(order))));
  }
  if (batch != defaults(kind).batch) words.push_back(fmt::format("--batch={}", batch));
  if (threads != defaults(kind).threads) words.push_back(fmt::format("--threads={}", threads));
  if (starts != 1) words.push_back(fmt::format("--starts={}", starts));
  if (sparse_bytes != 0) {
    words.push_back(fmt::format("--sparse={}", sparse_bytes));
    words.push_back(fmt::format("--spacing={}", spacing));
  }
  if (zipf != 0) words.push_back(fmt::format("--zipf={}", zipf));
  if (kind == Kind::join) words.push_back("--engine=" + engine);
  if (hints) words.emplace_back("--hints");
  if (copies) words.emplace_back("--copies");
  if (ahead != 0) words.push_back(fmt::format("--ahead={}", ahead));
  if (shared) words.emplace_back("--shared");
  if (sleep) words.emplace_back("--sleep");
  if (reread) words.emplace_back("--reread");
  return words;
}

}  // namespace farfence::bench
