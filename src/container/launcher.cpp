// farfence-launcher: `farfence run` for an image that has none of farfence's libraries. It runs as the
// container's user, so the host daemon judges the run's terms as that user's. places.h has its command lines.
#include <fmt/core.h>

#include <cstdlib>

#include "client/launch.h"
#include "client/preload/environment.h"
#include "container/places.h"

namespace farfence::container {
namespace {

client::LaunchFailure launch(const std::vector<std::string>& words) {
  const char* run = std::getenv("FARFENCE_RUN");
  auto invitation =
      client::decode_invitation(std::string(client::kRunVariable) + (run != nullptr ? run : ""));
  if (invitation && words.size() > 2 && words[0] == kJoin)
    return client::launch_beside(*invitation, {words.begin() + 2, words.end()});
  if (!invitation || words.size() <= 4 || words[0] != kStart)
    return {"only farfence-runc starts this program"};
  invitation->hello.container = {Name::from(words[1]), decltype(channel::Container::pod)::from(words[2])};
  return client::launch(*invitation, {words.begin() + 4, words.end()});
}

}  // namespace
}  // namespace farfence::container

int main(int argc, char** argv) try {
  const auto failure = farfence::container::launch({argv + 1, argv + argc});
  fmt::print(stderr, "farfence: {}\n", failure.reason);
  return failure.status;
} catch (const std::exception& error) {
  std::fputs(error.what(), stderr);
  return farfence::client::LaunchFailure::kRefused;
}
