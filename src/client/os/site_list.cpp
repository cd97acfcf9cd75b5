// A list is hexadecimal numbers, each followed by a comma: a checksum, and then one for each site.
#include "client/os/site_list.h"

#include <link.h>

#include <charconv>
#include <optional>

#include "base/release.h"

namespace farfence::client {
namespace {

struct PackedSite {
  uint64_t is_store : 1;
  uint64_t bytes : 7;
  uint64_t offset : 56;
};

// The segment of notes that has libc's build id, if there is one.
std::string_view build_id_of(const LoadedCode& libc) {
  std::pair<const LoadedCode*, std::string_view> search{&libc, {}};
  const auto look_in_object = [](dl_phdr_info* object, size_t, void* state) {
    using namespace std::string_view_literals;
    auto& [wanted, found] = *static_cast<decltype(search)*>(state);
    if (LoadedCode::in_object(*object, reinterpret_cast<uintptr_t>(wanted->code.data())).code.empty())
      return 0;
    for (const ElfW(Phdr) & segment : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
      const std::string_view notes(reinterpret_cast<const char*>(object->dlpi_addr + segment.p_vaddr),
                                   segment.p_memsz);
      if (segment.p_type == PT_NOTE && !std::ranges::search(notes, "\3\0\0\0GNU\0"sv).empty()) found = notes;
    }
    return 1;
  };
  dl_iterate_phdr(look_in_object, &search);
  return search.second;
}

// FNV-1a.
uint64_t checksum_of(std::string_view build_id, std::span<const int> numbers, std::string_view sites) {
  const std::string_view calls(reinterpret_cast<const char*>(numbers.data()), numbers.size_bytes());
  uint64_t sum = 0xcbf29ce484222325;
  for (const std::string_view part : Words{kRelease, build_id, calls, sites}) {
    for (const char byte : part) sum = (sum ^ static_cast<uint8_t>(byte)) * 0x100000001b3;
  }
  return sum;
}

void put_number(SiteList& list, uint64_t number) {
  std::array<char, 17> digits{};
  std::to_chars(digits.begin(), digits.end() - 1, number, 16);
  list.append({digits.data(), ","});
}

uint64_t take_number(std::string_view& list) {
  uint64_t number = 0;
  const char* end = std::from_chars(list.begin(), list.end(), number, 16).ptr;
  list.remove_prefix(std::min<size_t>(end - list.begin() + 1, list.size()));
  return number;
}

}  // namespace

bool find_libc_sites(std::span<const int> numbers, std::string_view list, LibcSites& sites) {
  const LoadedCode libc = LoadedCode::of_libc();
  if (const uint64_t checksum = take_number(list);
      !list.empty() && checksum == checksum_of(build_id_of(libc), numbers, list)) {
    while (!list.empty()) {
      const auto site = std::bit_cast<PackedSite>(take_number(list));
      (site.is_store != 0 ? sites.stores : sites.calls).add({libc.code.subspan(site.offset, site.bytes)});
    }
    return true;
  }
  const auto is_found = [&](int number) {
    return std::ranges::count(sites.calls.all(), number, &Site::number) != 0;
  };
  return find_calls(libc, numbers, sites.calls) && std::ranges::all_of(numbers, is_found) &&
         find_pending_stores(libc, sites.stores) && !sites.stores.all().empty();
}

SiteList list_libc_sites(std::span<const int> numbers) {
  const LoadedCode libc = LoadedCode::of_libc();
  const std::string_view build_id = build_id_of(libc);
  LibcSites sites;
  if (build_id.empty() || !find_libc_sites(numbers, {}, sites)) return {};
  SiteList rest;
  for (const bool is_store : {false, true}) {
    for (const Site& site : (is_store ? sites.stores : sites.calls).all()) {
      const auto offset = static_cast<uint64_t>(site.displaced.data() - libc.code.data());
      put_number(rest, std::bit_cast<uint64_t>(PackedSite{is_store, site.displaced.size(), offset}));
    }
  }
  SiteList list;
  put_number(list, checksum_of(build_id, numbers, rest.view()));
  return list.append({rest.view()});
}

}  // namespace farfence::client
