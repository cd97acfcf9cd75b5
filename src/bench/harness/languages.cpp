#include "bench/harness/languages.h"

#include "base/young_generation.h"

namespace farfence::bench {

Command command_to_run(const std::string& source, const std::filesystem::path& folder,
                       uint64_t java_heap_bytes) {
  const std::filesystem::path path =
      this_program().parent_path().parent_path() / "share/farfence/bench" / source;
  if (path.extension() == ".java") {
    output_of({"javac", "-d", folder, path});
    // So a collection that is asked for is like those that G1 starts by itself, and is no pause of
    // everything.
    return {"java",
            "-Xmx" + std::to_string(java_heap_bytes),
            "-XX:+ExplicitGCInvokesConcurrent",
            "-cp",
            folder,
            path.stem()};
  }
  if (path.extension() == ".go") {
    output_of({"env", "CGO_ENABLED=1", "go", "build", "-o", folder / path.stem(), path});
    return {folder / path.stem()};
  }
  return path.extension() == ".js" ? Command{"node", "--expose-gc", path} : Command{"python3", path};
}

Command suited_to_share(Command program, uint64_t share_bytes) {
  if (const std::string option = young_generation_option(program.front(), share_bytes); !option.empty())
    program.insert(program.begin() + 1, option);
  return program;
}

}  // namespace farfence::bench
