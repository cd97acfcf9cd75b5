#include "support/pattern.h"

#include <sstream>

namespace behaviour {
namespace {

// The low 48 bits name the address and the rest the version, so a wrong word tells where it came from.
uint64_t word_for(uintptr_t address, Version version) {
  return version == kZeros ? 0 : address ^ (version << 48) ^ (version >> 16);
}

std::span<uint64_t> words_of(Bytes bytes) {
  return {reinterpret_cast<uint64_t*>(bytes.data()), bytes.size() / sizeof(uint64_t)};
}

}  // namespace

void fill(Bytes bytes, Version version) {
  for (uint64_t& word : words_of(bytes)) word = word_for(reinterpret_cast<uintptr_t>(&word), version);
}

std::string mismatch(Bytes bytes, Version version, const void* filled_at) {
  const auto origin = reinterpret_cast<uintptr_t>(filled_at != nullptr ? filled_at : bytes.data());
  size_t offset = 0;
  for (const uint64_t word : words_of(bytes)) {
    const uint64_t expected = word_for(origin + offset, version);
    if (word != expected) {
      std::ostringstream text;
      text << "page " << offset / kPage << " at " << bytes.data() + offset << std::hex << std::showbase
           << " holds " << word << ", not " << expected;
      return text.str();
    }
    offset += sizeof word;
  }
  return {};
}

}  // namespace behaviour
