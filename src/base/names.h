// When two names are one. People type them, paste them and fill them in from templates, so every name of a
// failure domain, node, run or reservation is compared by its plain form, and never by its bytes.
//
// Names travel and are stored as they were given, since nodes of 0.6.1 do compare bytes. See
// journal/bugs/one-rack-has-two-names.md.
#pragma once

#include <string>
#include <string_view>

namespace farfence {

// Without spaces, line ends and invisible characters at either end.
std::string trimmed(std::string_view text);

// Unicode's NFKC_Casefold, trimmed, with one kind of space and one of dash. Bytes that are not UTF-8 count as
// U+FFFD, which is all that JSON makes of them.
std::string plain_name(std::string_view name);

inline bool same_name(std::string_view one, std::string_view other) {
  return one == other || plain_name(one) == plain_name(other);
}

}  // namespace farfence
