// Reads the small text files of /proc and /sys. A missing one, such as an ended process's, is empty.
#pragma once

#include <cstdint>
#include <filesystem>
#include <fstream>
#include <sstream>
#include <string>

namespace farfence {

inline std::string text_in(const std::filesystem::path& path) {
  std::string text;
  std::getline(std::ifstream(path), text, '\0');
  return text;
}

// The word after the word `key`, or the file's first.
inline std::string word_in(const std::filesystem::path& path, std::string_view key = {}) {
  std::ifstream file(path);
  std::string word;
  while (word != key && file >> word) continue;
  return file >> word ? word : "";
}

// The same as a number. UINT64_MAX if it is none, and for a cgroup's "no limit".
inline uint64_t number_in(const std::filesystem::path& path, std::string_view key = {}) {
  constexpr uint64_t kBeyondAnyMachine = uint64_t{1} << 62;  // Version 1 writes -1, or just under 2^63.
  uint64_t number = 0;
  return std::istringstream(word_in(path, key)) >> number && number < kBeyondAnyMachine ? number : UINT64_MAX;
}

}  // namespace farfence
