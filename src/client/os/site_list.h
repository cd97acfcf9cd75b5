// Searching libc takes longer than a small command does. So `farfence run` does it once, and puts the sites
// in the environment. The list holds only for that build of libc and its loader, those calls and this
// release.
#pragma once

#include "client/os/libc_sites.h"
#include "client/os/message.h"

namespace farfence::client {

inline constexpr std::string_view kSitesVariable = "FARFENCE_LIBC=";

struct LibcSites {
  Sites calls;
  Sites stores;         // They are in libpthread, if that is apart.
  Sites loaders_calls;  // Those of mmap.
  Sites libpthreads_calls;
};

// Takes them from the list if that fits, and otherwise searches. False unless libc makes each of these calls,
// and every site can be diverted.
bool find_libc_sites(std::span<const int> numbers, std::string_view list, LibcSites& sites);

// Empty if there can be none, as when libpthread is apart. libc must not have been diverted.
using SiteList = BoundedText<4096>;
SiteList list_libc_sites(std::span<const int> numbers);

}  // namespace farfence::client
