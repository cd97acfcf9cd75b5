// Handshakes and the life of sessions, with no sockets and a clock that the test sets.
#include "net/session_table.h"

#include <set>

#include "crypto/key_agreement.h"
#include "net/peer.h"
#include "net/test_cluster.h"

namespace farfence::net {
namespace {

Piece piece_of(const HandshakeDatagram& datagram) {
  return {datagram.envelope, bytes_of(datagram.body).first(datagram.envelope.piece_bytes)};
}

CallerKeys new_keys() {
  const auto identity = random_value<Key>();
  return {kTestClusterKey, identity, public_key_of(identity)};
}

class Sessions : public testing::Test {
 protected:
  HandshakeDatagram ask(const HandshakeDatagram& step) {
    return table_.answer(piece_of(step), kLoopbackIp, now_);
  }

  HandshakeDatagram take_step(Peer& peer) {
    const HandshakeDatagram step = peer.next_step();
    peer.advance(piece_of(ask(step)));
    return step;
  }

  // Returns the proof.
  HandshakeDatagram connect(Peer& peer) {
    take_step(peer);
    return take_step(peer);
  }

  // The table sweeps when a session opens.
  void pass_idle_life() {
    now_ += SessionTable::kIdleLife;
    Peer newcomer(new_keys());
    connect(newcomer);
  }

  SessionTable table_{kTestClusterKey, {}};
  Instant now_{1h};
};

TEST_F(Sessions, AKeyHolderCannotTakeAnotherCallersIdentity) {
  CallerKeys keys = new_keys();
  keys.id = new_keys().id;
  Peer impostor(keys);
  const HandshakeDatagram proof = connect(impostor);
  EXPECT_FALSE(impostor.session());
  EXPECT_FALSE(table_.find(proof.body.session));
}

// The two ends count by themselves, so they do meet on one purpose, lane and counter. The same message then
// has the same tag only if its key and nonce are the same too. Every purpose is tried, in use or not.
TEST_F(Sessions, NoTwoMessagesShareAKeyAndANonce) {
  Peer peer(new_keys());
  connect(peer);
  const std::array<std::shared_ptr<Session>, 2> ends{peer.session(), table_.find(peer.session()->id())};
  const Message message = make_message(8);
  std::set<Tag> tags;
  for (unsigned purpose = 0; purpose <= UINT8_MAX; ++purpose) {
    for (const uint16_t lane : {0, 1, 2 * int{kMaxPortsPerCaller} - 1}) {
      for (const uint64_t counter : {uint64_t{1}, uint64_t{2}, (uint64_t{1} << 32) + 1}) {
        for (size_t sender = 0; sender < 2; ++sender) {
          Envelope envelope{.purpose = static_cast<Purpose>(purpose), .lane = lane, .counter = counter};
          envelope.tag = ends[sender]->tag(envelope, {}, 1, message, {});
          ASSERT_TRUE(tags.insert(envelope.tag).second) << "purpose " << purpose;
          ASSERT_TRUE(ends[1 - sender]->verify({envelope}, 1, message));
          ASSERT_FALSE(ends[sender]->verify({envelope}, 1, message));
        }
      }
    }
  }
}

TEST_F(Sessions, APublicKeyThatGivesNoSecretIsRefused) {
  const HandshakeDatagram challenge = ask(sign_handshake(
      kTestClusterKey, Purpose::hello, 1, {.callers_announcement = wire::Announcement::own()}));
  EXPECT_EQ(ask(sign_handshake(kTestClusterKey, Purpose::proof, 1, challenge.body)).envelope.purpose,
            Purpose::wrong_key);
}

TEST_F(Sessions, AnIdleSessionEndsAndItsProofCannotBringItBack) {
  Peer idle(new_keys());
  Peer busy(new_keys());
  const HandshakeDatagram proof = connect(idle);
  connect(busy);
  for (uint64_t counter = 1; counter <= 2; ++counter) {
    ASSERT_TRUE(table_.find(idle.session()->id()));
    const auto session = table_.find(busy.session()->id());
    ASSERT_TRUE(session->admit(session->lane(0), counter));
    pass_idle_life();
  }
  EXPECT_TRUE(table_.find(busy.session()->id()));
  EXPECT_EQ(ask(proof).envelope.purpose, Purpose::unknown_session);
  EXPECT_FALSE(table_.find(proof.body.session));

  connect(idle);
  EXPECT_NE(idle.session()->id(), proof.body.session);
}

TEST_F(Sessions, AHandshakeStartsOverIfItsChallengeGoesStale) {
  Peer peer(new_keys());
  take_step(peer);
  now_ += SessionTable::kChallengeLife + 1s;
  take_step(peer);
  EXPECT_FALSE(peer.session());
  connect(peer);
  EXPECT_TRUE(peer.session());
}

TEST_F(Sessions, AFullTableRefusesUntilIdleSessionsEnd) {
  const CallerKeys keys = new_keys();
  for (size_t i = 0; i < SessionTable::kMaxSessions; ++i) {
    Peer peer(keys);
    connect(peer);
    ASSERT_TRUE(peer.session());
  }
  Peer late(keys);
  connect(late);
  EXPECT_NE(late.problem().value_or("").find("too many"), std::string::npos);
  pass_idle_life();
  pass_idle_life();
  take_step(late);
  connect(late);
  EXPECT_TRUE(late.session());
  EXPECT_FALSE(late.problem());
}

TEST(ReplayWindow, AgreesWithASetOfEverythingSeen) {
  std::mt19937_64 random(1);
  ReplayWindow window;
  std::set<uint64_t> seen{10'000};
  ASSERT_TRUE(window.admit(10'000));
  for (int i = 0; i < 200'000; ++i) {
    const uint64_t highest = *seen.rbegin();
    const uint64_t counter = highest - 600 + random() % (i % 100 == 0 ? 1500 : 620);
    const bool is_new = counter + ReplayWindow::kSize > highest && seen.insert(counter).second;
    ASSERT_EQ(window.admit(counter), is_new) << i;
  }
}

}  // namespace
}  // namespace farfence::net
