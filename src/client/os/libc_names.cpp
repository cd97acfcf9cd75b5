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

const link_map& object_holding(const void* address) {
  dl_find_object found{};
  _dl_find_object(const_cast<void*>(address), &found);
  return *found.dlfo_link_map;
}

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

bool is_libc(const link_map& object) {
  const uintptr_t name = entry_of(object, DT_SONAME);
  return name != 0 && std::string_view(table_of<char>(object, DT_STRTAB) + name) == LIBC_SO;
}

// Not by the address of one of its functions, which may be that of a stub in the executable.
const link_map& find_libc() {
  const link_map* object = &object_holding(reinterpret_cast<const void*>(&find_libc));
  while (object->l_prev != nullptr) object = object->l_prev;
  while (!is_libc(*object)) object = object->l_next;
  return *object;
}

uint32_t hash_of(std::string_view name) {
  uint32_t hash = 5381;
  for (const char letter : name) hash = (hash * 33) + letter;
  return hash;
}

}  // namespace

void* find_in_libc(std::string_view name) {
  const link_map& libc = find_libc();
  const auto* symbols = table_of<ElfW(Sym)>(libc, DT_SYMTAB);
  const auto* names = table_of<char>(libc, DT_STRTAB);
  const auto* table = table_of<HashTable>(libc, DT_GNU_HASH);
  const auto* buckets = reinterpret_cast<const uint32_t*>(table + 1) + (2 * size_t{table->filter_words});
  const uint32_t* hashes = buckets + table->buckets - table->first_symbol;
  for (uint32_t index = buckets[hash_of(name) % table->buckets]; index != 0; ++index) {
    if (name == names + symbols[index].st_name)
      return reinterpret_cast<void*>(libc.l_addr + symbols[index].st_value);
    if (hashes[index] % 2 != 0) break;  // The last of its bucket.
  }
  return nullptr;
}

int for_each_object(int (*visit)(dl_phdr_info*, size_t, void*), void* state) {
  return libcs_own<decltype(dl_iterate_phdr)>("dl_iterate_phdr")(visit, state);
}

const char* path_of_object(const void* address) { return object_holding(address).l_name; }

}  // namespace farfence::client
