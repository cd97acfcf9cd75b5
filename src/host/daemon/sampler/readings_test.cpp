#include "host/daemon/sampler/readings.h"

#include <gtest/gtest.h>

namespace farfence::host {
namespace {

using namespace std::string_view_literals;

TEST(Owners, AProgramGoesByTheFirstWordsOfItsCommand) {
  constexpr auto kCommand = "/usr/bin/python3\0/srv/server.py\0--port=80\0"sv;
  for (const char* name : {"python3", "python3 server.py", "/bin/python3  ./server.py"})
    EXPECT_TRUE(goes_by(name, "python3\n", kCommand)) << name;
  for (const char* name : {"python", "server.py", "python3 launcher.py", "python3 server.py --port=80 more"})
    EXPECT_FALSE(goes_by(name, "python3\n", kCommand)) << name;
}

TEST(Owners, AScriptGoesByItsOwnNameThoughTheKernelCutsThat) {
  EXPECT_TRUE(goes_by("the-graph-service.py", "the-graph-servi\n", "python3\0./the-graph-service.py\0"sv));
}

}  // namespace
}  // namespace farfence::host
