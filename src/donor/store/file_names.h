// Gives names to open files, in directories where other users may have been first.
#pragma once

#include <filesystem>

#include "base/fd.h"
#include "base/result.h"

namespace farfence::donor {

std::filesystem::path directory_of(const std::filesystem::path& path);
// It leads to the file even if that has no name.
std::string path_of(const Fd& file);
bool is_same_file(int one, int other);
bool is_at(const Fd& file, const std::filesystem::path& path);

// An empty file that can be put at `path`. It is private, and locked against other donors.
Result<Fd> make_nameless_for(const std::filesystem::path& path);
// Gives the file that name too, in one step. Linux allows that unless it has had names and lost them all.
// Whatever another user has there is renamed. A file of our own loses the name, unless a donor is using it.
Result<> put_at(const Fd& file, const std::filesystem::path& path);

}  // namespace farfence::donor
