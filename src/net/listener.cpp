#include "net/listener.h"

#include "net/inbox.h"
#include "net/outbound.h"
#include "net/session_table.h"

namespace farfence::net {
namespace {

// A sender's pieces leave together, so only those of different senders mingle. At most 32 MiB a socket.
constexpr size_t kMaxPartialRequests = 512;

// One of the listener's two sockets.
struct Entrance {
  UdpSocket socket;
  Traffic traffic;
  Reassembly reassembly{kMaxPartialRequests};
};

Traffic entrance_of(Traffic traffic) { return traffic == Traffic::bulk ? Traffic::bulk : Traffic::urgent; }

ListenersPorts ports_with(const UdpSocket& bulk) {
  ListenersPorts ports{};
  ports[Traffic::bulk] = bulk.address().port;
  return ports;
}

bool is_from_a_caller(Purpose purpose) {
  return purpose == Purpose::request || purpose == Purpose::narrow_request || purpose == Purpose::path_probe;
}

Purpose purpose_of(const ReturnPath& path) {
  if (path.rehearsal) return Purpose::rehearsal;
  return path.sealed_payload ? Purpose::sealed_reply : Purpose::reply;
}

class UdpListenerPort final : public ListenerPort, Gate {
 public:
  UdpListenerPort(Entrance& entrance, SessionTable& table, InjectedLink* link, LinkGauge& gauge)
      : entrance_(entrance),
        table_(table),
        link_(link),
        gauge_(gauge),
        inbox_(entrance.socket, entrance.reassembly, link) {}

  std::optional<Request> receive() override {
    const std::optional<Delivery> got = inbox_.receive(*this);
    if (!got) return std::nullopt;
    Request request{got->caller, {got->session, got->lane, got->from}, got->message};
    ListenerSession* session = find(got->session);
    if (session == nullptr) return request;
    request.features = session->other_end().shared_features();
    request.path_rate = session->path_rate.rate();
    if (entrance_.traffic == Traffic::bulk) {
      request.path.callers_clock_ahead_ns = got->stamp_ns - stamp_of(got->arrived);
      gauge_.on_request_received(session->path_rate, got->session, got->echo,
                                 wire_bytes(got->message.size(), session->path.usable_bytes()), got->arrived);
    }
    return request;
  }

  void reply(const ReturnPath& path, Bytes head, Bytes payload) override {
    ListenerSession* session = find(path.session);
    if (session == nullptr) return;
    const auto lane = static_cast<uint16_t>(path.lane);
    const Address to = path.rehearsal ? entrance_.socket.self() : path.to;
    Outbound message{to, purpose_of(path), lane, session->next_reply_counter(lane), to.port, head, payload};
    if (traffic_of(lane) == Traffic::bulk) {
      message.stamp_ns = stamp_of(clock_now()) + path.callers_clock_ahead_ns;
      gauge_.on_reply_sent(session->path_rate,
                           wire_bytes(head.size() + payload.size(), session->path.usable_bytes()));
    }
    transmit(entrance_.socket, path.rehearsal ? nullptr : link_, *session, message);
  }

  [[nodiscard]] int fd() const override { return entrance_.socket.fd(); }
  [[nodiscard]] Instant next_due() const override { return inbox_.next_due(); }

 private:
  // Never answers an answer, so that two listeners cannot be set on each other.
  bool screen(const Piece& piece, Address from) override {
    const Envelope& envelope = piece.envelope;
    const auto answer = [&](const HandshakeDatagram& datagram) {
      entrance_.socket.send(from, datagram.bytes());
    };
    if (envelope.version != kProtocolVersion) {
      if (envelope.purpose != Purpose::wrong_version) answer(refusal(Purpose::wrong_version, envelope.token));
    } else if (is_from_a_caller(envelope.purpose) || envelope.purpose == Purpose::probe) {
      screened_ = find(envelope.token);
      if (screened_ != nullptr && screened_->ip == from.ip) {
        return envelope.purpose != Purpose::probe &&
               entrance_of(traffic_of(envelope.lane)) == entrance_.traffic;
      }
      if (envelope.piece_offset == 0) answer(refusal(Purpose::unknown_session, envelope.token));
    } else if (envelope.purpose == Purpose::rehearsal) {
      screened_ = find(envelope.token);
      return screened_ != nullptr && from == entrance_.socket.self();
    } else if (envelope.purpose == Purpose::hello || envelope.purpose == Purpose::proof) {
      if (entrance_.traffic == Traffic::urgent) answer(table_.answer(piece, from.ip, clock_now()));
    }
    return false;
  }

  std::optional<Delivery> admit(const Piece& last, Bytes message, Address from) override {
    const Envelope& envelope = last.envelope;
    if (!screened_->verify(last, from.port, message) || envelope.purpose == Purpose::rehearsal ||
        !screened_->admit(envelope.lane, envelope.counter)) {
      return std::nullopt;
    }
    if (envelope.purpose == Purpose::path_probe) {
      const uint64_t counter = screened_->next_reply_counter(envelope.lane);
      transmit(
          entrance_.socket, nullptr, *screened_,
          {from, Purpose::path_echo, envelope.lane, counter, from.port, {}, padding_for(screened_->path)});
      return std::nullopt;
    }
    std::atomic<bool>& narrow = screened_->path.narrow;
    if (const bool wanted = envelope.purpose == Purpose::narrow_request; narrow != wanted) narrow = wanted;
    return Delivery{message, from, envelope.token, envelope.lane, screened_->caller};
  }

  // Valid until the next call.
  ListenerSession* find(uint64_t id) {
    if (const uint64_t generation = table_.generation(); generation != known_generation_) {
      known_.clear();
      known_generation_ = generation;
    }
    if (const auto found = known_.find(id); found != known_.end())
      return found->second->key_is_removed() ? nullptr : found->second.get();
    auto session = table_.find(id);
    return session ? (known_[id] = std::move(session)).get() : nullptr;
  }

  Entrance& entrance_;
  SessionTable& table_;
  InjectedLink* link_;
  LinkGauge& gauge_;
  Inbox inbox_;
  // This thread's copy of the table, which spares it the table's lock.
  absl::flat_hash_map<uint64_t, std::shared_ptr<ListenerSession>> known_;
  uint64_t known_generation_ = 0;
  ListenerSession* screened_ = nullptr;
};

class UdpListener final : public Listener {
 public:
  UdpListener(const Options& options, UdpSocket urgent, UdpSocket bulk)
      : urgent_{std::move(urgent), Traffic::urgent},
        bulk_{std::move(bulk), Traffic::bulk},
        table_(options.cluster_keys, ports_with(bulk_.socket)),
        link_(options.link),
        gauge_(options.gauge) {}

  [[nodiscard]] Address address() const override { return urgent_.socket.address(); }

  std::unique_ptr<ListenerPort> open_port(Traffic traffic) override {
    return std::make_unique<UdpListenerPort>(traffic == Traffic::bulk ? bulk_ : urgent_, table_, link_.get(),
                                             *gauge_);
  }

 private:
  Entrance urgent_;
  Entrance bulk_;
  SessionTable table_;
  std::shared_ptr<InjectedLink> link_;
  std::shared_ptr<LinkGauge> gauge_;
};

}  // namespace

Result<std::unique_ptr<Listener>> Listener::create(const Options& options) {
  auto urgent = UdpSocket::bind(options.address);
  FARFENCE_TRY(urgent);
  urgent->set_class(Traffic::urgent);
  auto bulk = UdpSocket::bind({options.address.ip, 0});
  FARFENCE_TRY(bulk);
  bulk->note_arrivals();
  return std::make_unique<UdpListener>(options, std::move(*urgent), std::move(*bulk));
}

}  // namespace farfence::net
