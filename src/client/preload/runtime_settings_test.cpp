#include "client/preload/runtime_settings.h"

#include <gtest/gtest.h>

#include <string>
#include <vector>

namespace farfence::client {
namespace {

constexpr Surroundings kService{.share_bytes = uint64_t{160} << 20, .machine_bytes = uint64_t{64} << 30};
constexpr Surroundings kJobInCgroup{.machine_bytes = uint64_t{64} << 30, .in_memory_cgroup = true};

std::string given_to(std::vector<const char*> command, const Surroundings& surroundings = kService,
                     std::vector<const char*> environment = {}) {
  command.push_back(nullptr);
  environment.push_back(nullptr);
  return choose_runtime_settings(command[0], command.data(), environment.data(), surroundings)
      .options.c_str();
}

TEST(RuntimeSettings, AServicesYoungGenerationFitsItsShare) {
  EXPECT_EQ(given_to({"java", "Service"}), " -Xmn16m");
  EXPECT_EQ(given_to({"java", "-Xms1g", "-Xmx1G", "Service"}), " -Xmn16m");
  EXPECT_EQ(given_to({"node", "service.js"}), " --max-semi-space-size=5");
}

TEST(RuntimeSettings, AHeapThatFitsItsShareIsLeftAlone) {
  for (const char* heap : {"-Xmx160m", "-Xmx163840K", "-Xmx167772160", "-XX:MaxHeapSize=64m", "-Xmx?"})
    EXPECT_EQ(given_to({"java", heap}), "") << heap;
  EXPECT_EQ(given_to({"java", "-Xmx1g", "-Xmx64m"}), "");
  EXPECT_EQ(given_to({"node"}, {.share_bytes = uint64_t{1} << 30}), "");
}

TEST(RuntimeSettings, AJobIsLeftAlone) {
  for (const char* runtime : {"java", "node"})
    EXPECT_EQ(given_to({runtime}, {.machine_bytes = kService.machine_bytes}), "");
}

TEST(RuntimeSettings, TheUsersOwnWin) {
  for (const char* own :
       {"-Xmn1g", "-XX:NewRatio=2", "-XX:OldSize=300m", "-XX:MaxNewSize=1g", "-XX:MaxGCPauseMillis=5",
        "-Xms8m", "-XX:MaxRAMPercentage=10", "@options", "-XX:+UseZGC", "-version"}) {
    EXPECT_EQ(given_to({"java", own}), "") << own;
    for (const std::string variable : {"JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS", "_JAVA_OPTIONS"})
      EXPECT_EQ(given_to({"java"}, kService, {(variable + "=-Da=b '" + own + "'").c_str()}), "") << own;
  }
  EXPECT_EQ(given_to({"node", "--max_semi_space_size=64"}), "");
  EXPECT_EQ(given_to({"node"}, kService, {"NODE_OPTIONS=--no-warnings --max-semi-space-size=64"}), "");
}

TEST(RuntimeSettings, ACgroupDoesNotSizeTheHeap) {
  EXPECT_EQ(given_to({"java"}, kJobInCgroup), " -Xmx16384m");
  EXPECT_EQ(given_to({"node"}, kJobInCgroup), " --max-old-space-size=4096");
  for (const char* own : {"-Xmx1g", "-Xms20g", "-XX:MaxRAMPercentage=75"})
    EXPECT_EQ(given_to({"java", own}, kJobInCgroup), "") << own;
  EXPECT_EQ(given_to({"node", "--max-old-space-size=100"}, kJobInCgroup), "");
}

}  // namespace
}  // namespace farfence::client
