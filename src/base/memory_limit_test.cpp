// Made-up /proc and cgroup trees, since one machine has only one version. The system tests use real cgroups.
#include "base/memory_limit.h"

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <cmath>
#include <fstream>

#include "base/cgroups.h"

namespace farfence {
namespace {

namespace fs = std::filesystem;

class MemoryLimit : public testing::Test {
 protected:
  MemoryLimit() { put("meminfo", "MemTotal:  1000 kB\nMemFree:  10 kB\n"); }
  ~MemoryLimit() override { fs::remove_all(top); }

  void put(const fs::path& path, const std::string& text) const {
    fs::create_directories((top / path).parent_path());
    std::ofstream(top / path) << text;
  }

  [[nodiscard]] std::string mount(const char* root, const char* place, const char* type) const {
    return fmt::format("30 25 0:26 {} {} rw shared:4 - {}\n", root, (top / place).string(), type);
  }

  [[nodiscard]] uint64_t limit() const { return tightest(memory_bounds(top)).bytes(); }

  const fs::path top = fs::temp_directory_path() / fmt::format("farfence-limit-{}", getpid());
};

TEST_F(MemoryLimit, IsTheMachinesWithoutCgroups) { EXPECT_EQ(limit(), 1'024'000); }

TEST_F(MemoryLimit, IsTheLeastOfEveryLevelOfVersion2) {
  put("self/cgroup", "0::/slice/a unit\n");
  put("self/mountinfo", mount("/", "other", "tmpfs tmpfs rw") + mount("/", "v2", "cgroup2 cgroup2 rw"));
  put("v2/slice/a unit/memory.max", "max\n");
  EXPECT_EQ(limit(), 1'024'000);
  put("v2/slice/memory.max", "5000\n");
  EXPECT_EQ(tightest(memory_bounds(top)).path, top / "v2/slice");
  put("v2/slice/a unit/memory.high", "4000\n");
  EXPECT_EQ(limit(), 4000);
}

TEST_F(MemoryLimit, IsOutOfSightBeyondTheReadersNamespace) {
  put("self/cgroup", "0::/\n");
  fs::create_directories(top / "self/ns");
  fs::create_symlink("cgroup:[4026531835]", top / "self/ns/cgroup");
  EXPECT_FALSE(is_out_of_sight("0::/\n", "memory", top));
  fs::remove(top / "self/ns/cgroup");
  EXPECT_TRUE(is_out_of_sight("0::/\n", "memory", top));
  EXPECT_TRUE(is_out_of_sight("0::/inner\n", "memory", top));
  put("self/mountinfo", mount("/", "v2", "cgroup2 cgroup2 rw"));
  EXPECT_FALSE(is_out_of_sight("0::/inner\n", "memory", top));
  EXPECT_FALSE(is_out_of_sight("", "memory", top));
  EXPECT_TRUE(is_out_of_sight("0::/../other.scope\n", "memory", top));
  EXPECT_TRUE(is_out_of_sight("4:memory:/one\n0::/\n", "memory", top));
  put("self/mountinfo", mount("/../..", "v2", "cgroup2 cgroup2 rw"));
  EXPECT_TRUE(is_out_of_sight("0::/\n", "memory", top));
}

TEST_F(MemoryLimit, IsFoundInAContainerOfVersion1) {
  put("self/cgroup", "5:cpu:/\n4:blkio,memory:/pods/one\n0::/\n");
  put("self/mountinfo", mount("/", "cpu", "cgroup cgroup rw,cpu") +
                            mount("/pods/two", "two", "cgroup cgroup rw,blkio,memory") +
                            mount("/pods/one", "v1", "cgroup cgroup rw,blkio,memory"));
  put("two/memory.stat", "hierarchical_memory_limit 1\n");
  put("v1/memory.stat", "cache 7\nhierarchical_memory_limit 9223372036854771712\n");
  EXPECT_EQ(memory_bounds(top).back().bytes(), UINT64_MAX);
  put("v1/memory.stat", "cache 7\nhierarchical_memory_limit 3000\n");
  EXPECT_EQ(limit(), 3000);
}

TEST_F(MemoryLimit, IsFoundUnderANameThatMountsEscape) {
  put("self/cgroup", "0::/far\\x2dmemory pool\n");
  put("self/mountinfo", mount(R"(/far\134x2dmemory\040pool)", R"(v\0402)", "cgroup2 cgroup2 rw"));
  put("v 2/memory.max", "3000\n");
  EXPECT_EQ(limit(), 3000);
}

TEST_F(MemoryLimit, FilesDoNotCountTowardsIt) {
  put("v1/memory.usage_in_bytes", "1000\n");
  put("v1/memory.stat", "inactive_file 1\nactive_file 2\ntotal_inactive_file 100\ntotal_active_file 200\n");
  EXPECT_EQ((MemoryBound{MemoryBound::Kind::cgroup_v1, top / "v1"}.unreclaimable_bytes()), 700);
  put("v2/memory.current", "1000\n");
  put("v2/memory.stat", "file 900\ninactive_file 100\nactive_file 200\nslab_reclaimable 50\n");
  EXPECT_EQ((MemoryBound{MemoryBound::Kind::cgroup_v2, top / "v2"}.unreclaimable_bytes()), 650);
}

TEST_F(MemoryLimit, FilesThatAChildProtectsDo) {
  put("v2/memory.current", "1000\n");
  put("v2/memory.stat", "inactive_file 600\n");
  put("v2/child/memory.current", "500\n");
  put("v2/child/memory.stat", "inactive_file 400\n");
  for (const auto& [least, bytes] : {std::pair("0", 400), {"100", 400}, {"300", 600}, {"max", 800}}) {
    put("v2/child/memory.min", least);
    EXPECT_EQ((MemoryBound{MemoryBound::Kind::cgroup_v2, top / "v2"}.unreclaimable_bytes()), bytes) << least;
  }
}

TEST_F(MemoryLimit, IsThatOfTheOtherThreadsOnceTheFirstHasEnded) {
  put("7/cgroup", "4:memory:/\n0::/a\n");
  put("7/task/7/cgroup", "4:memory:/\n0::/a\n");
  put("7/task/8/cgroup", "4:memory:/a\n0::/a\n");
  EXPECT_EQ(cgroup_membership("7", top), "4:memory:/a\n0::/a\n");
}

using CpuQuota = MemoryLimit;

TEST_F(CpuQuota, IsTheLeastOfEveryLevelOfEitherVersion) {
  put("self/cgroup", "3:cpuset:/other\n2:cpu,cpuacct:/a\n0::/a/b\n");
  put("self/mountinfo",
      mount("/", "v1", "cgroup cgroup rw,cpu,cpuacct") + mount("/", "v2", "cgroup2 cgroup2 rw"));
  put("v1/a/cpu.cfs_period_us", "50000\n");
  put("v1/a/cpu.cfs_quota_us", "-1\n");
  put("v2/a/b/cpu.max", "max 100000\n");
  EXPECT_EQ(cpu_quota("self", top).cores, HUGE_VAL);
  put("v2/a/cpu.max", "250000 100000\n");
  EXPECT_EQ(cpu_quota("self", top).cores, 2.5);
  put("v1/a/cpu.cfs_quota_us", "25000\n");
  EXPECT_EQ(cpu_quota("self", top).cores, 0.5);
}

TEST_F(MemoryLimit, OfThisProcessIsKnown) { EXPECT_LT(tightest(memory_bounds()).bytes(), UINT64_MAX); }

}  // namespace
}  // namespace farfence
