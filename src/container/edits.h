// What farfence-runc changes in a container's config.json. These touch no file, and throw if a member has the
// wrong type.
#pragma once

#include <filesystem>
#include <nlohmann/json.hpp>
#include <optional>

#include "base/result.h"

namespace farfence::container {

using Json = nlohmann::json;

struct Machine {
  std::filesystem::path prefix;  // Of farfence's files.
  std::filesystem::path socket;
  std::filesystem::path zydis;  // The library, under the name by which it is loaded.
};

// Whether its annotations ask for it.
bool is_to_be_paged(const Json& config);
// Gives it a new run.
Result<> add_paging(Json& config, const std::string& id, const Machine& machine);
// A bundle may be run again, with other annotations.
void remove_paging(Json& config);

// Its FARFENCE_RUN, with the name, if add_paging has given it one.
std::optional<std::string> run_of(const Json& config);
// These go before the arguments of `exec`.
std::vector<std::string> words_to_join();
// For the file that `exec --process` reads.
void join_run(Json& process, const std::string& run);

}  // namespace farfence::container
