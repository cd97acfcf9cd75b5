#include "cli/terminal.h"

#include <gtest/gtest.h>

namespace farfence::cli {
namespace {

TEST(Printable, KeepsTextAndDisarmsControls) {
  EXPECT_EQ(printable("gr\u00e4ph \"1\" \u00a0{}"), "gr\u00e4ph \"1\" \u00a0{}");
  EXPECT_EQ(printable("a\x1b[2J\n\x7f"), "a\\x1b[2J\\x0a\\x7f");
  EXPECT_EQ(printable("\u009b!\xff\xc2"), "\\x9b!\ufffd\ufffd");
}

}  // namespace
}  // namespace farfence::cli
