#include "donor/store/store_choice.h"

#include "donor/store/file_names.h"
#include "donor/store/store_file.h"

namespace farfence::donor {
namespace {

bool has_copies(const Fd& file) { return file && length_in_use(file) > layout::bytes_for(0); }

// Equal for a store and a copy of it. Unordered if a release that does not record that has opened either.
std::partial_ordering compare_openings(const Fd& one, const Fd& other) {
  const std::optional<uint64_t> first = last_opened_at(one);
  const std::optional<uint64_t> second = last_opened_at(other);
  return first && second ? *first <=> *second : std::partial_ordering::unordered;
}

bool supersedes(const Fd& one, const Fd& other) {
  return has_copies(one) && (!has_copies(other) || std::is_gt(compare_openings(one, other)));
}

}  // namespace

Result<int> choose_store(const std::filesystem::path& path, int kept, int entrusted) {
  Fd at_path = find_store(path, Strangers::refused).value_or(Fd());
  if (at_path && is_unfinished(at_path)) at_path = {};
  const Fd keepers = reopen(kept);
  // The manager has whatever the unit served from last, and would close that if the donor refused to start.
  if (const Fd managers = reopen(entrusted);
      managers && !is_same_file(kept, entrusted) && !supersedes(keepers, managers))
    return supersedes(at_path, managers) ? -1 : entrusted;
  if (!keepers || !at_path) return kept;
  if (!has_copies(keepers)) return -1;
  if (!has_copies(at_path) || std::is_gteq(compare_openings(keepers, at_path))) return kept;
  return fail(
      "two stores have pages. Remove the one at the path if no donor has served from it, and otherwise give "
      "up the earlier one");
}

}  // namespace farfence::donor
