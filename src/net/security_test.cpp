// What a listener and a caller make of datagrams that are altered, repeated, misplaced or cut up. The other
// end is played by hand, from the same parts as the real one.
#include "crypto/key_agreement.h"
#include "net/buffer.h"
#include "net/outbound.h"
#include "net/peer.h"
#include "net/reassembly.h"
#include "net/session_table.h"
#include "net/test_cluster.h"

namespace farfence::net {
namespace {

constexpr Ip kOtherLoopbackIp = kLoopbackIp.v4() + 1;

Envelope envelope_of(const Message& datagram) { return wire::resized<Envelope>(datagram); }
Piece piece_of(const Message& datagram) {
  return {envelope_of(datagram), Bytes(datagram).subspan(kLeastEnvelopeBytes)};
}

Message joined(std::initializer_list<Bytes> parts) {
  Message whole;
  for (const Bytes part : parts) whole.insert(whole.end(), part.begin(), part.end());
  return whole;
}

struct RawSocket {
  explicit RawSocket(Address address = {kLoopbackIp, 0}) : socket(UdpSocket::bind(address).value()) {}

  // Loopback has delivered a datagram by the time that its send returns.
  std::vector<Message> drain() {
    std::vector<Message> datagrams;
    const Buffer buffer = make_buffer();
    for (std::span<std::byte> rest; !(rest = socket.receive(*buffer, last_sender)).empty();) {
      while (const auto piece = take_piece(rest)) {
        datagrams.push_back(joined({least_part_of(piece->envelope), piece->added, piece->bytes}));
      }
    }
    return datagrams;
  }

  // The datagrams that `message` would go out as.
  std::vector<Message> record(Session& session, Outbound message) const {
    RawSocket recorder;
    message.to = recorder.socket.address();
    transmit(socket, nullptr, session, message);
    return recorder.drain();
  }

  UdpSocket socket;
  Address last_sender;
};

class ListenerSecurity : public testing::Test {
 protected:
  void SetUp() override {
    for (int step = 0; step < 2; ++step) {
      steps_.push_back(peer_.next_step().bytes());
      peer_.advance(piece_of(exchange(raw_, steps_.back()).at(0)));
    }
    ASSERT_TRUE(peer_.session());
  }

  std::vector<Message> exchange(RawSocket& from, Bytes datagram) {
    from.socket.send(server_.address(), datagram);
    server_.serve();
    return from.drain();
  }

  std::vector<Message> request(Bytes message, uint16_t lane = 0) {
    return raw_.record(*peer_.session(),
                       {{}, Purpose::request, lane, ++counter_, raw_.socket.address().port, message});
  }

  EchoServer server_;
  RawSocket raw_;
  const Key identity_ = random_value<Key>();
  Peer peer_{{kTestClusterKey, identity_, public_key_of(identity_)}};
  std::vector<Message> steps_;
  uint64_t counter_ = 0;
};

TEST_F(ListenerSecurity, NoBitOfARequestCanBeChanged) {
  for (const Traffic traffic : {Traffic::urgent, Traffic::control}) {
    const Message genuine = request(make_message(40), lane_of(0, traffic)).at(0);
    for (size_t bit = 0; bit < 8 * genuine.size(); ++bit) {
      Message altered = genuine;
      altered[bit / 8] ^= std::byte{1} << bit % 8;
      exchange(raw_, altered);
      ASSERT_TRUE(server_.heard.empty()) << bit;
    }
    exchange(raw_, genuine);
    EXPECT_EQ(std::exchange(server_.heard, {}).size(), 1U);
  }
}

TEST_F(ListenerSecurity, AllButPagesAreEncryptedBothWays) {
  const Message secret = make_message(40);
  const auto shows = [&](const Message& datagram) { return !std::ranges::search(datagram, secret).empty(); };
  for (const auto& [traffic, kind, is_plain] : {std::tuple(Traffic::control, wire::Kind::heartbeat, false),
                                                std::tuple(Traffic::bulk, wire::Kind::survey, false),
                                                std::tuple(Traffic::bulk, wire::Kind::write, true),
                                                std::tuple(Traffic::urgent, wire::Kind::read, true)}) {
    const Message message = joined({wire::Writer().put(wire::Header{.kind = kind}).bytes(), secret});
    const Message sent = request(message, lane_of(0, traffic)).at(0);
    const uint32_t port = peer_.session()->ports[traffic];
    raw_.socket.send({kLoopbackIp, port != 0 ? port : server_.address().port}, sent);
    ListenerPort& listening = traffic == Traffic::bulk ? *server_.bulk : *server_.urgent;
    const Request heard = listening.receive().value();
    EXPECT_TRUE(std::ranges::equal(heard.message, message));
    listening.reply(heard.path, message, {});
    EXPECT_EQ(shows(sent), is_plain);
    EXPECT_EQ(shows(raw_.drain().at(0)), is_plain);
  }
}

TEST_F(ListenerSecurity, ACloneThatRepeatsACounterRepeatsNoKeyStream) {
  const auto key_stream_for = [&](const Message& message) {
    counter_ = 0;
    Message stream =
        joined({Bytes(request(message, lane_of(0, Traffic::control)).at(0)).last(message.size())});
    std::ranges::transform(stream, message, stream.begin(), std::bit_xor());
    return stream;
  };
  EXPECT_NE(key_stream_for(make_message(40, 1)), key_stream_for(make_message(40, 2)));
}

TEST_F(ListenerSecurity, ARequestIsServedOnceEvenIfItsHandshakeIsRepeatedToo) {
  const Message first = request(make_message(8)).at(0);
  const Message second = request(make_message(8)).at(0);
  for (const Message& datagram : {second, first, first, steps_[0], steps_[1], second, first})
    exchange(raw_, datagram);
  EXPECT_EQ(server_.heard.size(), 2U);
}

TEST_F(ListenerSecurity, ARequestCountsOnlyFromItsOwnAddress) {
  const Message genuine = request(make_message(4096)).at(0);
  RawSocket other_port;
  RawSocket other_ip({kOtherLoopbackIp, raw_.socket.address().port});
  exchange(other_port, genuine);
  exchange(other_ip, genuine);
  EXPECT_TRUE(server_.heard.empty());
  exchange(raw_, genuine);
  EXPECT_EQ(server_.heard.size(), 1U);
}

TEST_F(ListenerSecurity, AReplyIsNotARequest) {
  exchange(raw_, request(make_message(8)).at(0));
  server_.urgent->reply(server_.heard.at(0).path, make_message(8), {});
  Message reply = raw_.drain().at(0);  // Its counter is one that no request has had.
  EXPECT_TRUE(exchange(raw_, reply).empty());
  reply[offsetof(Envelope, purpose)] = static_cast<std::byte>(Purpose::request);
  exchange(raw_, reply);
  EXPECT_EQ(server_.heard.size(), 1U);
}

TEST_F(ListenerSecurity, RepliesOnOnePathNeverShareANonce) {
  const Message first = exchange(raw_, request(make_message(8)).at(0)).at(0);
  server_.bulk->reply(server_.heard.at(0).path, make_message(8), {});
  EXPECT_GT(envelope_of(raw_.drain().at(0)).counter, envelope_of(first).counter);
}

TEST_F(ListenerSecurity, AStrangerGetsNoMoreThanItSentAndNothingThatWouldBeAnswered) {
  RawSocket stranger({kOtherLoopbackIp, 0});
  for (const Message& original : {steps_[0], steps_[1], request(make_message(8)).at(0)}) {
    for (size_t spoiled = 0; spoiled <= original.size(); ++spoiled) {
      Message datagram = original;
      if (spoiled < original.size()) datagram[spoiled] ^= std::byte{0x80};
      const std::vector<Message> answers = exchange(stranger, datagram);
      ASSERT_LE(answers.size(), 1U);
      for (const Message& answer : answers) {
        EXPECT_LE(answer.size(), datagram.size());
        EXPECT_NE(envelope_of(answer).purpose, Purpose::welcome);
        EXPECT_TRUE(exchange(stranger, answer).empty());
      }
    }
  }
}

TEST_F(ListenerSecurity, AnotherVersionIsToldOurs) {
  Envelope foreign{.version = kProtocolVersion + 1, .purpose = Purpose::hello, .token = 7};
  const Envelope answer = envelope_of(exchange(raw_, bytes_of(foreign)).at(0));
  EXPECT_EQ(answer.purpose, Purpose::wrong_version);
  EXPECT_EQ(answer.version, kProtocolVersion);
  EXPECT_EQ(answer.token, 7U);
  foreign.purpose = Purpose::wrong_version;
  EXPECT_TRUE(exchange(raw_, bytes_of(foreign)).empty());
}

TEST_F(ListenerSecurity, ALaterReleasesEnvelopeIsAuthenticatedAndItsTailIgnored) {
  const Message added = make_message(16, 2);
  const Message message = make_message(40);
  Envelope envelope{.purpose = Purpose::request,
                    .message_bytes = 40,
                    .token = peer_.session()->id(),
                    .counter = 1,
                    .added_words = 2,
                    .piece_bytes = 40};
  envelope.tag = peer_.session()->tag(envelope, added, raw_.socket.address().port, message, {});
  const Message genuine = joined({least_part_of(envelope), added, message});
  for (size_t byte = 0; byte < genuine.size(); ++byte) {
    Message altered = genuine;
    altered[byte] ^= std::byte{1};
    exchange(raw_, altered);
  }
  EXPECT_TRUE(server_.heard.empty());
  exchange(raw_, genuine);
  EXPECT_EQ(server_.heard.at(0).message, message);
}

TEST_F(ListenerSecurity, ALaterReleasesHandshakeOpensASessionWithTheFeaturesOfBoth) {
  const auto ask = [&](Purpose step, const Handshake& known) {
    const Message body = joined({bytes_of(known), make_message(24)});
    const auto size = static_cast<uint16_t>(body.size());
    Envelope envelope{.purpose = step, .message_bytes = size, .token = 7, .piece_bytes = size};
    envelope.tag = handshake_tag(kTestClusterKey, envelope, body);
    const Message answer = exchange(raw_, joined({least_part_of(envelope), body})).at(0);
    return verify_handshake(kTestClusterKey, piece_of(answer)).value();
  };
  Handshake step = ask(Purpose::hello, {.known_bytes = sizeof(Handshake) + 24,
                                        .caller = public_key_of(identity_),
                                        .callers_announcement = {.features = UINT64_MAX}});
  EXPECT_EQ(step.known_bytes, sizeof(Handshake));
  EXPECT_EQ(step.listeners_announcement.release.view(), kRelease);
  const SessionSecrets secrets = agree_on_secrets(kTestClusterKey, identity_, step.listener, 7, step).value();
  step.confirmation = secrets.proof;
  EXPECT_EQ(ask(Purpose::proof, step).confirmation, secrets.welcome);

  CallerSession session(step, secrets, ClusterKeys().held().front(), /*is_admitted=*/true);
  const Outbound request{{}, Purpose::request, 0, 1, raw_.socket.address().port};
  raw_.socket.send(server_.address(), raw_.record(session, request).at(0));
  EXPECT_EQ(server_.urgent->receive().value().features, wire::kFeatures);
}

TEST_F(ListenerSecurity, AnUnknownPurposeIsDroppedAndTheSessionGoesOn) {
  const Outbound later{{}, Purpose{200}, 0, ++counter_, raw_.socket.address().port};
  EXPECT_TRUE(exchange(raw_, raw_.record(*peer_.session(), later).at(0)).empty());
  EXPECT_TRUE(server_.heard.empty());
  EXPECT_EQ(exchange(raw_, request(make_message(8)).at(0)).size(), 1U);
}

TEST_F(ListenerSecurity, LanesPastTheLimitAreRefused) {
  exchange(raw_, request(make_message(8), lane_of(kMaxPortsPerCaller, Traffic::urgent)).at(0));
  EXPECT_TRUE(server_.heard.empty());
}

TEST_F(ListenerSecurity, PiecesMayBeLostRepeatedAndReordered) {
  server_.echoes = false;
  peer_.session()->path.datagram_bytes = 1472;
  std::mt19937 random(1);
  std::vector<Message> complete;
  std::vector<Message> sent_whole;  // The same messages, as they cross the wire.
  std::vector<Message> datagrams;
  for (uint32_t i = 0; i < 60; ++i) {
    const Message message = make_message(1500 + random() % (kMaxMessageBytes - 1500), i);
    std::vector<Message> pieces = request(message);
    Message sent;
    for (std::span<std::byte> piece : pieces) sent = joined({sent, take_piece(piece).value().bytes});
    std::ranges::shuffle(pieces, random);
    if (i % 3 == 0) {
      pieces.back() = pieces.front();
    } else {
      pieces.push_back(pieces.front());
      complete.push_back(message);
      sent_whole.push_back(sent);
    }
    datagrams.insert(datagrams.end(), pieces.begin(), pieces.end());
  }
  for (const Message& datagram : datagrams) exchange(raw_, datagram);
  EXPECT_TRUE(std::ranges::equal(server_.heard, complete, {}, &Heard::message));

  // A pause can cost one of the messages that mingle, so these are joined while the clock stands still.
  std::ranges::shuffle(datagrams, random);
  Reassembly reassembly(2 * 60);
  Buffer whole = make_buffer();
  for (std::span<std::byte> datagram : datagrams) {
    const Piece piece = take_piece(datagram).value();
    if (!reassembly.add(piece, Instant(), whole)) continue;
    const Bytes bytes(whole->data(), piece.envelope.message_bytes);
    const auto is_original = [&](const Message& sent) { return std::ranges::equal(sent, bytes); };
    EXPECT_EQ(std::erase_if(sent_whole, is_original), 1U);
  }
  EXPECT_TRUE(sent_whole.empty());
}

TEST_F(ListenerSecurity, UnfinishedMessagesMakeWayForNewOnes) {
  peer_.session()->path.datagram_bytes = 1472;
  const Message message = make_message(2000);
  for (int i = 0; i < 1000; ++i) exchange(raw_, request(message).at(0));
  for (const Message& piece : request(message)) exchange(raw_, piece);
  EXPECT_EQ(server_.heard.size(), 1U);
}

class CallerSecurity : public testing::Test {
 protected:
  void SetUp() override {
    client_.port->send(address(), Traffic::urgent, make_message(8), {});
    for (int step = 0; step < 2; ++step) answer_step();
    session_ = table_.find(envelope_of(raw_.drain().at(0)).token);
    ASSERT_TRUE(session_);
  }

  [[nodiscard]] Address address() const { return raw_.socket.address(); }

  void deliver(Bytes datagram) {
    raw_.socket.send(raw_.last_sender, datagram);
    client_.collect();
  }

  void answer_step() {
    const std::vector<Message> steps = raw_.drain();
    answers_.push_back(table_.answer(piece_of(steps.at(0)), kLoopbackIp, clock_now()));
    deliver(answers_.back().bytes());
  }

  Message reply(uint64_t counter, Purpose purpose = Purpose::reply,
                const Message& message = make_message(40)) {
    return raw_.record(*session_, {{}, purpose, 0, counter, raw_.last_sender.port, message}).at(0);
  }

  RawSocket raw_;
  SessionTable table_{kTestClusterKey, {}};
  TestCaller client_;
  std::vector<HandshakeDatagram> answers_;
  std::shared_ptr<ListenerSession> session_;
};

TEST_F(CallerSecurity, AReplyCountsOnceAndOnlyUnchanged) {
  const Message genuine = reply(1);
  for (size_t bit = 0; bit < 8 * genuine.size(); ++bit) {
    Message altered = genuine;
    altered[bit / 8] ^= std::byte{1} << bit % 8;
    deliver(altered);
    ASSERT_TRUE(client_.replies.empty()) << bit;
  }
  deliver(genuine);
  deliver(genuine);
  EXPECT_EQ(client_.replies.size(), 1U);
}

TEST_F(CallerSecurity, OnlyTheSenderCanLeaveAPayloadToItsSeals) {
  wire::Writer head;
  head.put(wire::Header{})
      .put(uint64_t{1})
      .put_all<wire::PageItem>(std::vector<wire::PageItem>(wire::kMaxPagesPerMessage));
  const Message message = joined({head.bytes(), make_message(8)});
  const Message plain = reply(1, Purpose::reply, message);
  const Message sealed = reply(2, Purpose::sealed_reply, message);
  const auto deliver_altered = [&](Message datagram, size_t bit) {
    datagram[bit / 8] ^= std::byte{1} << bit % 8;
    deliver(datagram);
  };
  for (size_t bit = 0; bit < 8 * plain.size(); ++bit) {
    deliver_altered(plain, bit);
    if (bit < 8 * (sizeof(Envelope) + head.bytes().size())) deliver_altered(sealed, bit);
    ASSERT_TRUE(client_.replies.empty()) << bit;
  }
  Message relabelled = plain;
  relabelled[offsetof(Envelope, purpose)] = static_cast<std::byte>(Purpose::sealed_reply);
  deliver(relabelled);
  EXPECT_TRUE(client_.replies.empty());
  deliver(sealed);
  deliver(sealed);
  EXPECT_EQ(client_.replies, std::vector(1, message));
}

TEST_F(CallerSecurity, FalseRefusalsAndOldAnswersLeaveTheSessionWorking) {
  deliver(refusal(Purpose::unknown_session, session_->id()).bytes());
  answer_step();
  for (const HandshakeDatagram& old : answers_) deliver(old.bytes());
  deliver(refusal(Purpose::wrong_key, answers_[0].envelope.token).bytes());

  client_.port->send(address(), Traffic::urgent, make_message(8), {});
  const Envelope next = envelope_of(raw_.drain().at(0));
  EXPECT_EQ(next.token, session_->id());
  EXPECT_EQ(next.counter, 2U);
  EXPECT_FALSE(client_.caller->problem(address()));
  deliver(reply(1));
  EXPECT_EQ(client_.replies.size(), 1U);
}

TEST_F(CallerSecurity, ALaterReleasesRefusalIsReportedAndTheListenersReleaseIsKnown) {
  deliver(refusal(Purpose{200}, session_->id()).bytes());
  deliver(refusal(Purpose{200}, envelope_of(raw_.drain().at(0)).token).bytes());
  EXPECT_NE(client_.caller->problem(address()).value_or("").find("later release"), std::string::npos);
  EXPECT_EQ(client_.caller->announcement_of(address()).value().release.view(), kRelease);
}

TEST_F(CallerSecurity, AnUpgradedListenerIsNamed) {
  Envelope foreign{.version = 99, .purpose = Purpose::wrong_version, .token = session_->id()};
  deliver(bytes_of(foreign));
  foreign.token = envelope_of(raw_.drain().at(0)).token;
  deliver(bytes_of(foreign));
  EXPECT_NE(client_.caller->problem(address()).value_or("").find("version 99"), std::string::npos);
}

}  // namespace
}  // namespace farfence::net
