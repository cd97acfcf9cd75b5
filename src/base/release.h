#pragma once

#include <string_view>

namespace farfence {

// The build reads the project's version from here.
inline constexpr std::string_view kRelease = "0.7.1";

}  // namespace farfence
