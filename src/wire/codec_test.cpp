#include "wire/codec.h"

#include <gtest/gtest.h>

#include "wire/pages.h"

namespace farfence::wire {
namespace {

// The same part, as two releases have it.
struct Earlier {
  uint64_t first = 0;
};
struct Later {
  uint64_t first = 0;
  uint64_t added = 99;
};

TEST(Codec, MembersThatTheWriterDidNotKnowReadAsZeros) {
  Writer writer;
  writer.put(Earlier{1}).put(Earlier{2}).put(Earlier{3}).put(Header{.id = 4});
  Reader reader(writer.bytes());
  const auto* one = reader.take<Later>();
  const auto more = reader.take<Later>(2);
  ASSERT_EQ(more.size(), 2);
  EXPECT_EQ((std::array{one->first, one->added, more[0].first, more[0].added, more[1].first, more[1].added}),
            (std::array<uint64_t, 6>{1, 0, 2, 0, 3, 0}));
  EXPECT_EQ(reader.take<Header>()->id, 4);
}

TEST(Codec, MembersThatTheReaderDoesNotKnowAreSkipped) {
  Writer writer;
  writer.put(Later{1}).put(Later{2}).put(Header{.id = 3});
  Reader reader(writer.bytes());
  const auto items = reader.take<Earlier>(2);
  ASSERT_EQ(items.size(), 2);
  EXPECT_EQ(items[1].first, 2);
  EXPECT_EQ(reader.take<Header>()->id, 3);
  EXPECT_TRUE(reader.rest().empty());
}

TEST(Codec, AnAddedPartIsNeverTakenForThePayloadNorThatForIt) {
  Writer later;
  later.put(Header{}).put(Later{}).put(Earlier{}).put(SealedPage{.checksum = 7});
  Reader earlier_reader(later.bytes());
  earlier_reader.take<Header>();
  EXPECT_EQ(earlier_reader.take<SealedPage>()->checksum, 7);

  Writer earlier;
  earlier.put(Header{}).put(SealedPage{.checksum = 7});
  Reader later_reader(earlier.bytes());
  later_reader.take<Header>();
  EXPECT_EQ(later_reader.take<Later>(), nullptr);
  EXPECT_EQ(later_reader.take<SealedPage>()->checksum, 7);
}

TEST(Codec, PartsOfTheReadersOwnReleaseAreNotCopied) {
  Writer writer;
  writer.put(Header{}).put(Read{}).put(PageItem{}).put(SealedPage{});
  Reader reader(writer.bytes());
  reader.take<Header>();
  reader.take<Read>();
  const auto* item = reader.take<PageItem>();
  EXPECT_EQ(static_cast<const void*>(item + 1), writer.bytes().last(sizeof(SealedPage)).data());
  EXPECT_EQ(static_cast<const void*>(item + 1), reader.take<SealedPage>());
}

TEST(Codec, AMessageThatIsCutShortHasNoPartOfItsLastRun) {
  Writer writer;
  writer.put(Header{.id = 1}).put(Later{}).put(Later{});
  for (size_t size = 0; size < writer.bytes().size(); ++size) {
    Reader reader(writer.bytes().first(size));
    EXPECT_EQ(reader.take<Header>() != nullptr, size >= sizeof(wire::Run) + sizeof(Header));
    EXPECT_EQ(reader.take<Later>(), nullptr);
    EXPECT_TRUE(reader.rest().empty());
  }
}

}  // namespace
}  // namespace farfence::wire
