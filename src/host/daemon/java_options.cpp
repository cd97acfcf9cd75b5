#include "host/daemon/java_options.h"

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <sstream>

#include "base/side_thread.h"

namespace farfence::host {

bool suits_far_memory(std::string_view java_options) {
  const auto has_any = [&](std::initializer_list<std::string_view> flags) {
    return std::ranges::any_of(
        flags, [&](std::string_view flag) { return java_options.find(flag) != std::string_view::npos; });
  };
  return has_any({"-Xmn", "-XX:MaxNewSize"}) &&
         has_any({"-XX:InitiatingHeapOccupancyPercent", "-XX:+UseParallelGC", "-XX:+UseSerialGC"});
}

bool is_untuned_jvm(int pid) {
  const std::filesystem::path process = "/proc/" + std::to_string(pid);
  std::error_code ended;
  if (std::filesystem::read_symlink(process / "exe", ended).filename() != "java") return false;
  const auto is_untuned = [process](int) {
    std::ostringstream options;
    options << std::ifstream(process / "cmdline").rdbuf() << std::ifstream(process / "environ").rdbuf();
    return !suits_far_memory(options.view());
  };
  return !processes_that({pid}, is_untuned).empty();
}

}  // namespace farfence::host
