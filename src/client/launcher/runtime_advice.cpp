#include "client/launcher/runtime_advice.h"

#include <fmt/format.h>

#include <filesystem>

#include "base/young_generation.h"

namespace farfence::client {
namespace {

std::string advice_for(std::string_view runtime, std::string_view heap_option,
                       const Surroundings& surroundings) {
  std::string advice;
  if (const std::string option = young_generation_option(runtime, surroundings.share_bytes); !option.empty())
    advice +=
        fmt::format("if {}'s heap is larger than its share of the cache, give it {}; ", runtime, option);
  if (surroundings.in_memory_cgroup)
    advice +=
        fmt::format("without {}, {} sizes its heap by its cgroup, not by far memory; ", heap_option, runtime);
  return advice.empty() ? "" : advice + "`--runtime-settings off` hides this advice";
}

}  // namespace

// The runtime may follow a wrapper, such as `env` or an image's entry point.
std::string runtime_advice(const std::vector<std::string>& command, const Surroundings& surroundings) {
  for (const std::string& word : command) {
    const std::string name = std::filesystem::path(word).filename();
    if (name == "java") return advice_for("java", "-Xmx", surroundings);
    if (name == "node" || name == "nodejs") return advice_for("node", "--max-old-space-size", surroundings);
  }
  return "";
}

}  // namespace farfence::client
