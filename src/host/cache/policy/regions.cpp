#include "host/cache/policy/regions.h"

#include <algorithm>

namespace farfence::host {
namespace {

constexpr double kPagesJudged = 6144;
constexpr double kDensityToStart = 0.85;
constexpr double kDensityToStop = 0.75;
// In pages asked for. A watched region is read slowly only where the others are fetched whole.
constexpr uint64_t kBetweenWatches = 512;
constexpr uint64_t kBetweenWatchesWhileDense = 8192;
constexpr size_t kRegionsRemembered = 8;
constexpr uint64_t kLongestWatch = 8192;

}  // namespace

std::optional<PageRange> Regions::around(PageRange run, uint64_t budget) {
  if (budget < 2 * uint64_t{kPages}) {
    dense_ = false;
    return std::nullopt;
  }
  pages_asked_ += run.count;
  for (; !watched_.empty() && pages_asked_ - watched_.front().since > std::min(budget, kLongestWatch);
       watched_.pop_front()) {
    judge(watched_.front());
  }
  const Page first = run.first - run.first % kPages;
  const bool watch =
      pages_asked_ - last_watched_at_ >= (dense_ ? kBetweenWatchesWhileDense : kBetweenWatches);
  if ((!watch && !dense_) || std::ranges::count(watched_, first, &Watched::first) != 0) return std::nullopt;
  if (std::ranges::count(fetched_, first) != 0) return std::nullopt;  // What is absent now has been read.

  const std::bitset<kPages> absent = absent_in(first, run);
  if (absent.none()) return std::nullopt;
  if (watch) {
    watched_.push_back({first, absent, absent.count(), pages_asked_});
    last_watched_at_ = pages_asked_;
    return std::nullopt;
  }
  fetched_.push_back(first);
  if (fetched_.size() > kRegionsRemembered) fetched_.pop_front();
  pages_asked_ += absent.count();
  tally_.count_wasted((1 - density_) * static_cast<double>(absent.count()));
  return PageRange{first, kPages};
}

void Regions::note_wanted(PageRange pages) {
  for (Watched& region : watched_) {
    for (Page page = std::max(pages.first, region.first); page < std::min(pages.end(), region.first + kPages);
         ++page)
      region.unwanted[page - region.first] = false;
  }
}

std::bitset<Regions::kPages> Regions::absent_in(Page first, PageRange but) const {
  std::bitset<kPages> absent;
  for (uint32_t index = 0; index < kPages; ++index)
    absent[index] = !but.contains(first + index) && !queues_.is_resident(first + index) &&
                    !replacement_.is_expected(first + index) && is_stored_(first + index);
  return absent;
}

void Regions::judge(const Watched& region) {
  const auto pages = static_cast<double>(region.absent);
  const auto unwanted = static_cast<double>(region.unwanted.count());
  density_ += (pages - unwanted - density_ * pages) / kPagesJudged;
  dense_ = density_ > (dense_ ? kDensityToStop : kDensityToStart);
}

}  // namespace farfence::host
