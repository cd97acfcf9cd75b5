#include "container/runc_call.h"

#include <gtest/gtest.h>

namespace farfence::container {
namespace {

TEST(RuncCall, TakesNoValueForTheCommandOrTheId) {
  const RuncCall call(
      {"--root", "run", "--systemd-cgroup", "--log=exec", "create", "--pid-file", "p", "web", "-b", "x"});
  EXPECT_EQ(call.global_options,
            (std::vector<std::string>{"--root", "run", "--systemd-cgroup", "--log=exec"}));
  EXPECT_EQ(std::tuple(call.command, call.id, call.option("bundle"), call.option("log")),
            std::tuple("create", "web", "x", "exec"));
}

TEST(RuncCall, LeavesTheProgramOfExecAlone) {
  const RuncCall call({"exec", "-t", "-e", "A=b", "web", "ls", "-p", "/"});
  EXPECT_EQ(std::tuple(call.id, call.after_id, call.option("process", "none")), std::tuple("web", 5, "none"));
}

TEST(RuncCall, MayBeCutShort) {
  EXPECT_EQ(RuncCall({}).command, "");
  EXPECT_EQ(RuncCall({"", "--", "run", "--bundle"}).id, "");
}

}  // namespace
}  // namespace farfence::container
