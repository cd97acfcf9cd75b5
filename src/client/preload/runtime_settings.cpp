#include "client/preload/runtime_settings.h"

#include <charconv>
#include <optional>

namespace farfence::client {
namespace {

constexpr uint64_t kMebibyte = 1 << 20;

// All the words in which a user may have given a runtime options, from the weakest to the strongest. Its
// program's own arguments are among them, which can only make farfence give less.
class UsersOptions {
 public:
  UsersOptions(TextList arguments, TextList environment, std::span<const std::string_view> variables)
      : arguments_(arguments), environment_(environment), variables_(variables) {}

  // What follows the prefix, in the last word that begins with it.
  [[nodiscard]] std::optional<std::string_view> after(std::string_view prefix) const {
    std::optional<std::string_view> found;
    const auto search = [&](std::string_view text) {
      while (!text.empty()) {
        const size_t size = std::min(text.find_first_of(" \t\n\"'"), text.size());
        if (begins(text, prefix) && size >= prefix.size())
          found.emplace(text.data() + prefix.size(), size - prefix.size());
        text.remove_prefix(std::min(size + 1, text.size()));
      }
    };
    for (const std::string_view variable : variables_) {
      for (TextList entry = environment_; *entry != nullptr; ++entry) {
        if (std::string_view(*entry).starts_with(variable)) search(*entry + variable.size());
      }
    }
    for (TextList argument = arguments_; *argument != nullptr; ++argument) search(*argument);
    return found;
  }

  [[nodiscard]] bool has_any(Words prefixes) const {
    return std::ranges::any_of(prefixes, [&](std::string_view prefix) { return after(prefix).has_value(); });
  }

 private:
  // V8 takes either.
  static bool begins(std::string_view text, std::string_view prefix) {
    const auto is_alike = [](char given, char known) { return (given == '_' ? '-' : given) == known; };
    return std::ranges::mismatch(text, prefix, is_alike).in2 == prefix.end();
  }

  TextList arguments_;
  TextList environment_;
  std::span<const std::string_view> variables_;
};

void add(RuntimeSettings& settings, std::string_view option, uint64_t number, std::string_view unit = "") {
  std::array<char, 24> digits{};
  std::to_chars(digits.begin(), digits.end(), number);
  settings.options.append({" ", option, digits.data(), unit});
}

UsersOptions java_options(TextList arguments, TextList environment) {
  static constexpr auto kVariables =
      std::to_array<std::string_view>({"JAVA_TOOL_OPTIONS=", "JDK_JAVA_OPTIONS=", "_JAVA_OPTIONS="});
  return {arguments, environment, kVariables};
}

// Zero if it cannot be read.
std::optional<uint64_t> java_size(const UsersOptions& options, std::string_view name,
                                  std::string_view long_name) {
  std::optional<std::string_view> text = options.after(name);
  if (!text) text = options.after(long_name);
  if (!text) return std::nullopt;
  uint64_t number = 0;
  const char* const unit = std::from_chars(text->begin(), text->end(), number).ptr;
  if (unit == text->end()) return number;
  const size_t power = std::string_view("kKmMgGtT").find(*unit);
  return power == std::string_view::npos ? 0 : number << (10 * ((power / 2) + 1));
}

// The allocator goes through the whole young generation between collections. By default that is up to 60% of
// the heap, so each of its pages would be fetched and written back every time.
RuntimeSettings for_java(const UsersOptions& options, const Surroundings& surroundings) {
  constexpr uint64_t kShareForEachYoungByte = 10;
  constexpr uint64_t kLeastYoungBytes = 4 * kMebibyte;
  constexpr uint64_t kMostDefaultHeapBytes = uint64_t{30} << 30;  // References still take four bytes.
  RuntimeSettings settings{.variable = "JAVA_TOOL_OPTIONS"};
  const bool has_unseen_options = options.has_any({"@", "-XX:VMOptionsFile", "-XX:Flags"});
  if (has_unseen_options || options.has_any({"-version", "--version", "-XX:MaxRAM", "-XX:+AggressiveHeap"}))
    return settings;

  const std::optional<uint64_t> stated_heap = java_size(options, "-Xmx", "-XX:MaxHeapSize=");
  const std::optional<uint64_t> first_heap = java_size(options, "-Xms", "-XX:InitialHeapSize=");
  const uint64_t heap = stated_heap.value_or(std::min(surroundings.machine_bytes / 4, kMostDefaultHeapBytes));
  if (!stated_heap && surroundings.in_memory_cgroup && first_heap.value_or(0) <= heap)
    add(settings, "-Xmx", heap / kMebibyte, "m");

  const uint64_t young = surroundings.share_bytes / kShareForEachYoungByte;
  const bool has_chosen = options.has_any({"-Xmn", "-XX:NewSize", "-XX:MaxNewSize", "-XX:NewRatio",
                                           "-XX:OldSize", "-XX:G1NewSize", "-XX:G1MaxNewSize",
                                           "-XX:MaxGCPauseMillis", "-XX:+UseZGC", "-XX:+UseShenandoahGC"});
  if (!has_chosen && young >= kLeastYoungBytes && heap > surroundings.share_bytes &&
      first_heap.value_or(heap) > 2 * young)
    add(settings, "-Xmn", young / kMebibyte, "m");
  return settings;
}

RuntimeSettings for_node(const UsersOptions& options, const Surroundings& surroundings) {
  constexpr uint64_t kMostDefaultHeapMiB = 4096;
  constexpr uint64_t kDefaultSemiSpaceMiB = 16;  // The young generation has three.
  constexpr uint64_t kShareForEachSemiSpace = 32;
  RuntimeSettings settings{.variable = "NODE_OPTIONS"};
  if (options.has_any({"--version", "--max-heap-size"})) return settings;
  if (surroundings.in_memory_cgroup && !options.has_any({"--max-old-space-size"})) {
    add(settings,
        "--max-old-space-size=", std::min(surroundings.machine_bytes / 4 / kMebibyte, kMostDefaultHeapMiB));
  }
  const uint64_t semi_space = surroundings.share_bytes / kShareForEachSemiSpace / kMebibyte;
  if (semi_space != 0 && semi_space < kDefaultSemiSpaceMiB &&
      !options.has_any({"--max-semi-space-size", "--min-semi-space-size"}))
    add(settings, "--max-semi-space-size=", semi_space);
  return settings;
}

}  // namespace

bool is_runtime(std::string_view program) {
  return program == "java" || program == "node" || program == "nodejs";
}

RuntimeSettings choose_runtime_settings(std::string_view program, TextList arguments, TextList environment,
                                        const Surroundings& surroundings) {
  static constexpr auto kNodesVariables = std::to_array<std::string_view>({"NODE_OPTIONS="});
  if (program == "java") return for_java(java_options(arguments, environment), surroundings);
  return for_node({arguments, environment, kNodesVariables}, surroundings);
}

bool asks_for_zgc(std::string_view program, TextList arguments, TextList environment) {
  return program == "java" && java_options(arguments, environment).has_any({"-XX:+UseZGC"});
}

}  // namespace farfence::client
