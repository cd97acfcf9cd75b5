#include "net/reassembly.h"

#include <gtest/gtest.h>

namespace farfence::net {
namespace {

class ReassemblyTest : public testing::Test {
 protected:
  // Each message has two pieces.
  bool completes(uint64_t message, uint16_t piece, Duration at) {
    Piece half{.bytes = bytes};
    half.envelope.token = message;
    half.envelope.message_bytes = 2 * kMinPieceBytes;
    half.envelope.piece_offset = piece * kMinPieceBytes;
    return reassembly.add(half, Instant(at), whole);
  }

  std::array<std::byte, kMinPieceBytes> bytes{};
  Reassembly reassembly{8};
  Buffer whole = make_buffer();
};

TEST_F(ReassemblyTest, MessagesThatMingleEachHaveABuffer) {
  for (const uint64_t message : {1, 2}) EXPECT_FALSE(completes(message, 0, message * 1ms));
  for (const uint64_t message : {1, 2}) EXPECT_TRUE(completes(message, 1, 1s));
}

TEST_F(ReassemblyTest, OneThatHasLostAPieceGivesItsBufferToTheNext) {
  for (const uint64_t message : {1, 2}) EXPECT_FALSE(completes(message, 0, message * 1s));
  EXPECT_TRUE(completes(2, 1, 2s));
  EXPECT_FALSE(completes(1, 1, 2s));
}

}  // namespace
}  // namespace farfence::net
