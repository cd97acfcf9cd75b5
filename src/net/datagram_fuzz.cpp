// Feeds what one read of a socket might return to everything that sees bytes before they are authenticated.
#include <algorithm>

#include "base/result.h"
#include "net/peer.h"
#include "net/reassembly.h"
#include "net/session_table.h"

namespace farfence::net {
namespace {

// A node that has the key may be of any release, so a handshake may have any length.
void examine_signed(Piece piece) {
  static const auto key = random_value<Key>();
  static SessionTable table(key, {});
  static const Trust trust{{signer_of(random_value<Key>())}};
  const auto body = wire::resized<Handshake>(piece.bytes);
  Credential claimed = body.callers_credential;
  claimed.certificate.admitter = *trust.admitters.begin();
  FARFENCE_CHECK(!trust.admits(body.caller, claimed));
  piece.envelope.tag = handshake_tag(key, piece.envelope, piece.bytes);
  const HandshakeDatagram answer = table.answer(piece, 1, {});
  FARFENCE_CHECK(answer.envelope.purpose != Purpose::welcome &&
                 answer.bytes().size() <= kLeastEnvelopeBytes + piece.bytes.size());
}

void examine(std::span<std::byte> received) {
  static SessionTable table(random_value<Key>(), {});
  static Peer peer({.cluster = random_value<Key>()});
  static const Session session(1, random_value<Key>(), random_value<Key>(), ClusterKeys().held().front(), {});
  static Buffer whole = make_buffer();
  Reassembly reassembly(2);

  while (std::optional<Piece> piece = take_pieces(received)) {
    FARFENCE_CHECK(reinterpret_cast<uintptr_t>(piece->bytes.data()) % 8 == 0);
    FARFENCE_CHECK(piece->added.empty() || piece->added.end() == piece->bytes.begin());
    const HandshakeDatagram answer = table.answer(*piece, 1, {});
    FARFENCE_CHECK(answer.envelope.purpose == Purpose::wrong_key &&
                   answer.bytes().size() == kLeastEnvelopeBytes);
    if (piece->envelope.version == kProtocolVersion && reassembly.add(*piece, {}, whole)) {
      FARFENCE_CHECK(!session.open(*piece, 1, {whole->data(), piece->envelope.message_bytes}));
    }
    examine_signed(*piece);
    piece->envelope.token = peer.next_step().envelope.token;
    FARFENCE_CHECK(!peer.advance(*piece) && !peer.session());
  }
}

}  // namespace
}  // namespace farfence::net

// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  std::vector<std::byte> received(size);
  std::ranges::copy(std::as_bytes(std::span(data, size)), received.begin());
  farfence::net::examine(received);
  return 0;
}
