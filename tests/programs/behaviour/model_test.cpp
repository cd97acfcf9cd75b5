// Several threads make random mapping calls, and compare every page that they read with a model.
#include <array>
#include <random>
#include <vector>

#include "support/allocator.h"
#include "support/paged.h"

namespace behaviour {
namespace {

struct PageModel {
  Version version = kZeros;
  const void* filled_at = nullptr;
  int protection = kReadWrite;
};

struct Region {
  std::byte* start = nullptr;
  std::vector<PageModel> pages;
  bool pieced = false;  // The kernel may see several mappings here, which mremap may refuse.
};

// One thread's regions. No other thread touches them, but all share the arena, the quota and the forks.
class Walker {
 public:
  explicit Walker(unsigned seed) : random_(seed) {}

  void step() {
    static constexpr std::array kMoves = {
        &Walker::write,   &Walker::write,   &Walker::write,     &Walker::read, &Walker::read,
        &Walker::discard, &Walker::replace, &Walker::reprotect, &Walker::cut,  &Walker::move};
    if (regions_.size() < kRegions) add_region();
    choose();
    below(100) == 0 ? fork_and_check() : (this->*kMoves.at(below(kMoves.size())))();
  }

  void check_all() {
    for (const Region& region : regions_) check({region.start, region.pages.size() * kPage}, region.pages);
  }

 private:
  static constexpr size_t kRegions = 12;
  static constexpr size_t kRegionPages = 600;
  static constexpr size_t kMovePages = 96;

  size_t below(size_t bound) { return random_() % bound; }

  void add_region() {
    const Bytes bytes = map((1 + below(kRegionPages)) * kPage);
    regions_.push_back({bytes.data(), std::vector<PageModel>(page_count(bytes))});
    fill_pages(bytes, regions_.back().pages);
  }

  // Picks the pages for the next move, in the region that it puts last.
  void choose() {
    std::swap(regions_[below(regions_.size())], regions_.back());
    Region& region = regions_.back();
    const size_t first = below(region.pages.size());
    model_ =
        std::span(region.pages).subspan(first, 1 + below(std::min(kMovePages, region.pages.size() - first)));
    bytes_ = {region.start + first * kPage, model_.size() * kPage};
  }

  void fill_pages(Bytes bytes, std::span<PageModel> model) {
    ++version_;
    for (size_t i = 0; i < model.size(); ++i) {
      if (model[i].protection != kReadWrite) continue;
      fill(pages(bytes, i), version_);
      model[i] = {version_, pages(bytes, i).data()};
    }
  }

  static void check(Bytes bytes, std::span<const PageModel> model) {
    for (size_t i = 0; i < model.size(); ++i) {
      if (model[i].protection == PROT_NONE) continue;
      ASSERT_HOLDS(pages(bytes, i), model[i].version, model[i].filled_at);
    }
  }

  void write() { fill_pages(bytes_, model_); }

  void read() {
    check(bytes_, model_);
    EXPECT_EQ(read_faults(bytes_), model_[0].protection == PROT_NONE);
    EXPECT_EQ(write_faults(bytes_), model_[0].protection != kReadWrite);
  }

  void discard() {
    version_ % 2 == 0 ? advise(bytes_, MADV_DONTNEED) : void(must(purge(bytes_)));
    for (PageModel& page : model_) page.version = kZeros;
  }

  int any_protection() { return std::array{kReadWrite, kReadWrite, PROT_READ, PROT_NONE}.at(below(4)); }

  void replace() {
    const int protection = any_protection();
    map_over(bytes_, protection);
    std::ranges::fill(model_, PageModel{.protection = protection});
    regions_.back().pieced = true;
  }

  void reprotect() {
    const int protection = any_protection();
    protect(bytes_, protection);
    for (PageModel& page : model_) page.protection = protection;
    regions_.back().pieced = true;
  }

  // Takes the chosen pages out of the model, and unmaps the shorter of the two ends that remain.
  void forget_chosen() {
    const Region region = std::move(regions_.back());
    regions_.pop_back();
    const std::span all(region.pages);
    const size_t first = model_.data() - all.data();
    std::array ends = {all.first(first), all.subspan(first + model_.size())};
    if (ends[0].size() < ends[1].size()) std::swap(ends[0], ends[1]);
    const auto start_of = [&](auto end) { return region.start + (end.data() - all.data()) * kPage; };
    if (!ends[0].empty())
      regions_.push_back({start_of(ends[0]), {ends[0].begin(), ends[0].end()}, region.pieced});
    if (!ends[1].empty()) unmap({start_of(ends[1]), ends[1].size() * kPage});
  }

  void cut() {
    unmap(bytes_);
    forget_chosen();
  }

  void move() {
    const size_t count = 1 + below(2 * model_.size());
    void* start = mremap(bytes_.data(), bytes_.size(), count * kPage, MREMAP_MAYMOVE);
    if (start == MAP_FAILED) {
      ASSERT_TRUE(errno == EFAULT && regions_.back().pieced) << "mremap: errno " << errno;
      return;
    }
    Region moved{static_cast<std::byte*>(start), {model_.begin(), model_.end()}, regions_.back().pieced};
    moved.pages.resize(count, {.protection = model_.back().protection});
    forget_chosen();
    regions_.push_back(std::move(moved));
  }

  // Both sides change the chosen pages while the other still depends on them.
  void fork_and_check() {
    const pid_t child = start_child([&] {
      version_ += 1000;
      read();
      write();
      check_all();
    });
    write();
    EXPECT_TRUE(succeeds(child));
  }

  std::mt19937 random_;
  Version version_ = kZeros;
  std::vector<Region> regions_;
  Bytes bytes_;
  std::span<PageModel> model_;
};

// `--gtest_random_seed=N --gtest_repeat=M --gtest_shuffle` tries other seeds.
TEST(Model, RandomCallsFromSeveralThreads) {
  constexpr unsigned kThreads = 6;
  const unsigned seed = testing::UnitTest::GetInstance()->random_seed();
  in_threads(kThreads, [&](unsigned thread) {
    Walker walker(seed * kThreads + thread);
    for (int step = 0; step < 400 && !HasFailure(); ++step) {
      SCOPED_TRACE("seed " + std::to_string(seed) + ", step " + std::to_string(step));
      walker.step();
    }
    walker.check_all();
  });
}

}  // namespace
}  // namespace behaviour
