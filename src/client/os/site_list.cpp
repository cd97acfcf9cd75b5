// A list is hexadecimal numbers, each followed by a comma: a checksum, and then one for each site.
#include "client/os/site_list.h"

#include <sys/syscall.h>

#include <charconv>
#include <optional>

#include "base/release.h"
#include "client/os/libc_names.h"

namespace farfence::client {
namespace {

constexpr std::array kKinds{&LibcSites::calls, &LibcSites::stores, &LibcSites::loaders_calls};

struct PackedSite {
  uint64_t kind : 2;
  uint64_t bytes : 6;
  uint64_t offset : 56;
};

// The segment of notes that has its object's build id, if there is one.
std::string_view build_id_of(const LoadedCode& code) {
  using namespace std::string_view_literals;
  return code.notes_with("\3\0\0\0GNU\0"sv);
}

struct Objects {
  [[nodiscard]] Code code_of(size_t kind) const {
    return kKinds[kind] == &LibcSites::loaders_calls ? loader.code : libc.code;
  }

  LoadedCode libc = LoadedCode::of_libc();
  LoadedCode loader = LoadedCode::of_loader();
  std::string_view libcs_build = build_id_of(libc);
  std::string_view loaders_build = build_id_of(loader);
};

// FNV-1a.
uint64_t checksum_of(const Objects& objects, std::span<const int> numbers, std::string_view sites) {
  const std::string_view calls(reinterpret_cast<const char*>(numbers.data()), numbers.size_bytes());
  uint64_t sum = 0xcbf29ce484222325;
  for (const std::string_view part :
       Words{kRelease, objects.libcs_build, objects.loaders_build, calls, sites}) {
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
  const Objects objects;
  if (const uint64_t checksum = take_number(list);
      !list.empty() && checksum == checksum_of(objects, numbers, list)) {
    while (!list.empty()) {
      const auto site = std::bit_cast<PackedSite>(take_number(list));
      (sites.*kKinds[site.kind]).add({objects.code_of(site.kind).subspan(site.offset, site.bytes)});
    }
    return true;
  }
  const LoadedCode libpthread = LoadedCode::of_libpthread();
  const bool is_apart = !libpthread.code.empty();
  const auto is_accounted_for = [&](int number) {
    const bool is_too_new = is_apart && (number == SYS_clone3 || number == SYS_close_range);
    return is_too_new || std::ranges::count(sites.calls.all(), number, &Site::number) != 0 ||
           std::ranges::count(sites.libpthreads_calls.all(), number, &Site::number) != 0;
  };
  return find_calls(objects.libc, numbers, sites.calls) &&
         find_calls(libpthread, numbers, sites.libpthreads_calls) &&
         std::ranges::all_of(numbers, is_accounted_for) &&
         find_pending_stores(is_apart ? libpthread : objects.libc, sites.stores) &&
         !sites.stores.all().empty() &&
         find_calls(objects.loader, std::array{SYS_mmap}, sites.loaders_calls) &&
         !sites.loaders_calls.all().empty();
}

SiteList list_libc_sites(std::span<const int> numbers) {
  const Objects objects;
  LibcSites sites;
  if (objects.libcs_build.empty() || objects.loaders_build.empty() || is_libpthread_apart() ||
      !find_libc_sites(numbers, {}, sites))
    return {};
  SiteList rest;
  for (size_t kind = 0; kind < kKinds.size(); ++kind) {
    for (const Site& site : (sites.*kKinds[kind]).all()) {
      const auto offset = static_cast<uint64_t>(site.displaced.data() - objects.code_of(kind).data());
      put_number(rest, std::bit_cast<uint64_t>(PackedSite{kind, site.displaced.size(), offset}));
    }
  }
  SiteList list;
  put_number(list, checksum_of(objects, numbers, rest.view()));
  return list.append({rest.view()});
}

}  // namespace farfence::client
