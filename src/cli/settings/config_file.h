// The TOML file: the fleet's options at the top, then a [host] and a [donor] section, all named like the
// flags.
#pragma once

#include <filesystem>

#include "cli/settings/settings.h"

namespace farfence::cli {

inline constexpr std::string_view kDefaultConfigPath = "/etc/farfence/farfence.toml";

// Checks the whole file, and returns the settings at its top together with those of `section`, if it has one.
Result<Settings> read_config_file(const std::filesystem::path& path, std::string_view section);

}  // namespace farfence::cli
