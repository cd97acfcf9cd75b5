// Turns a store of format 1 or 2 into one of today's. Nothing else knows those formats.
#pragma once

#include <filesystem>

#include "base/fd.h"
#include "base/result.h"

namespace farfence::donor {

bool is_length_of_earlier_store(size_t length);

// Whether this program can read the store, as it is or by migrating it, and has the room for that.
Result<> check_migration(const Fd& file);

// Takes the locked file at `path`, and returns the one that is there afterwards. After a failure or a kill,
// the next call goes on from where it was. The pages move a body at a time, so they are never there twice.
Result<Fd> migrate(const std::filesystem::path& path, Fd file);

// Where the new store is meanwhile.
std::filesystem::path migration_draft_of(const std::filesystem::path& path);

}  // namespace farfence::donor
