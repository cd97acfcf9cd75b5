#include "client/os/libc_names.h"

#include <gnu/lib-names.h>
#include <link.h>

namespace farfence::client {
namespace {

// What DT_GNU_HASH points at. A Bloom filter follows, then the buckets, and then a hash for each symbol.
struct HashTable {
  uint32_t buckets;
  uint32_t first_symbol;
  uint32_t filter_words;
  uint32_t filter_shift;
};

// Zero if it has none.
uintptr_t entry_of(const link_map& object, ElfW(Sxword) tag) {
  const ElfW(Dyn)* entry = object.l_ld;
  while (entry->d_tag != tag && entry->d_tag != DT_NULL) ++entry;
  return entry->d_tag == tag ? entry->d_un.d_ptr : 0;
}

// The loader relocates these entries only where it can write to them.
template <typename Table>
const Table* table_of(const link_map& object, ElfW(Sxword) tag) {
  const uintptr_t address = entry_of(object, tag);
  return reinterpret_cast<const Table*>(address < object.l_addr ? object.l_addr + address : address);
}

bool is_own(const link_map& object) { return object.l_ld == _DYNAMIC; }

bool is_named(const link_map& object, std::string_view soname) {
  const uintptr_t name = entry_of(object, DT_SONAME);
  return name != 0 && table_of<char>(object, DT_STRTAB) + name == soname;
}

// In the order of loading. Null if there is none.
const link_map* first_object(const auto& is_wanted) {
  const link_map* object = _r_debug.r_map;
  while (object != nullptr && !is_wanted(*object)) object = object->l_next;
  return object;
}

// Not by the address of one of its functions, which may be that of a stub in the executable.
const link_map* find_object(std::string_view soname) {
  return first_object([&](const link_map& object) { return is_named(object, soname); });
}

uint32_t hash_of(std::string_view name) {
  uint32_t hash = 5381;
  for (const char letter : name) hash = (hash * 33) + letter;
  return hash;
}

void* find_symbol(const link_map& object, std::string_view name) {
  const auto* symbols = table_of<ElfW(Sym)>(object, DT_SYMTAB);
  const auto* names = table_of<char>(object, DT_STRTAB);
  const auto* table = table_of<HashTable>(object, DT_GNU_HASH);
  const auto* buckets = reinterpret_cast<const uint32_t*>(table + 1) + (2 * size_t{table->filter_words});
  const uint32_t* hashes = buckets + table->buckets - table->first_symbol;
  for (uint32_t index = buckets[hash_of(name) % table->buckets]; index != 0; ++index) {
    if (name == names + symbols[index].st_name)
      return reinterpret_cast<void*>(object.l_addr + symbols[index].st_value);
    if (hashes[index] % 2 != 0) break;  // The last of its bucket.
  }
  return nullptr;
}

}  // namespace

bool is_libpthread_apart() { return find_symbol(*find_object(LIBC_SO), "pthread_create") == nullptr; }

bool start_libpthread(int argc, char** arguments, char** environment) {
  const link_map& first =
      *first_object([](const link_map& object) { return is_own(object) || is_named(object, kLibpthread); });
  if (is_own(first)) return false;
  reinterpret_cast<void (*)(int, char**, char**)>(first.l_addr + entry_of(first, DT_INIT))(argc, arguments,
                                                                                           environment);
  return true;
}

void* find_in_libc(std::string_view name) {
  if (void* found = find_symbol(*find_object(LIBC_SO), name)) return found;
  const link_map* libpthread = find_object(kLibpthread);
  return libpthread != nullptr ? find_symbol(*libpthread, name) : nullptr;
}

int for_each_object(int (*visit)(dl_phdr_info*, size_t, void*), void* state) {
  return libcs_own<decltype(dl_iterate_phdr)>("dl_iterate_phdr")(visit, state);
}

const char* own_path() { return first_object(is_own)->l_name; }

}  // namespace farfence::client
