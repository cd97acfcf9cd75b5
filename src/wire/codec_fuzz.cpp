// Reads any bytes as a message. Then writes one, and reads it as another release has sent it.
#include "base/fuzz_input.h"
#include "base/result.h"
#include "wire/pages.h"
#include "wire/test_releases.h"

namespace farfence::wire {
namespace {

template <Part T>
void take_some(Reader& reader, size_t count) {
  const std::span<const T> parts = reader.take<T>(count);
  FARFENCE_CHECK(parts.empty() || parts.size() == count);
  FARFENCE_CHECK(reinterpret_cast<uintptr_t>(parts.data()) % 8 == 0);
  Writer().put_all(parts);  // Touches each byte.
}

void read_anything(Bytes message, FuzzInput& input) {
  constexpr std::array kTakers{take_some<uint64_t>, take_some<Header>, take_some<Read>,
                               take_some<SealedPage>};
  Reader reader(message);
  for (int turn = 0; turn < 8; ++turn) {
    kTakers[input.up_to(kTakers.size() - 1)](reader, input.up_to(3));
    const Bytes rest = reader.rest();
    FARFENCE_CHECK(rest.empty() || (rest.size() < message.size() && rest.end() == message.end()));
  }
}

void read_another_release(FuzzInput& input) {
  const int words = input.up_to(6) - 3;
  std::vector<PageItem> items(input.up_to(kMaxPagesPerMessage));
  for (PageItem& item : items) item = input.take<PageItem>();
  const auto checksum = input.take<uint64_t>();
  Writer writer;
  writer.put(Header{}).put(Read{}).put_all<PageItem>(items).put(SealedPage{.checksum = checksum});

  const std::vector<std::byte> message = with_parts_resized(writer.bytes(), words);
  Reader reader(message);
  FARFENCE_CHECK(reader.take<Header>() != nullptr && reader.take<Read>() != nullptr);
  const std::span<const PageItem> taken = reader.take<PageItem>(items.size());
  FARFENCE_CHECK(taken.size() == items.size());
  for (size_t index = 0; index < items.size(); ++index) {
    FARFENCE_CHECK(taken[index].copy == items[index].copy);
    FARFENCE_CHECK(taken[index].tag == (words < 0 ? 0 : items[index].tag));
  }
  FARFENCE_CHECK(reader.take<SealedPage>()->checksum == checksum && reader.rest().empty());
}

}  // namespace
}  // namespace farfence::wire

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const auto bytes = std::as_bytes(std::span(data, size));
  const std::vector<std::byte> aligned(bytes.begin(), bytes.end());
  farfence::FuzzInput input(data + size / 2, size - size / 2);
  farfence::wire::read_anything(aligned, input);
  farfence::wire::read_another_release(input);
  return 0;
}
