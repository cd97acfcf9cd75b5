#include "net/listener.h"

#include <deque>

#include "net/inbox.h"
#include "net/outbound.h"
#include "net/session_table.h"
#include "net/steering.h"

namespace farfence::net {
namespace {

// A sender's pieces leave together, so only those of different senders mingle. At most 32 MiB a socket.
constexpr size_t kMaxPartialRequests = 512;
constexpr size_t kBinsForManyThreads = 32;

// One of the listener's sockets.
struct Entrance {
  Entrance(UdpSocket bound, Traffic traffic) : socket(std::move(bound)), is_bulk(traffic == Traffic::bulk) {
    socket.set_class(traffic);
    socket.note_arrivals();
  }

  // The kernel may have joined a datagram to one of another class, which then decided its socket.
  [[nodiscard]] bool takes(Traffic traffic) const { return is_bulk == (traffic == Traffic::bulk); }

  UdpSocket socket;
  const bool is_bulk;
  Reassembly reassembly{kMaxPartialRequests, is_bulk ? kBinsForManyThreads : 1};
};

// A session as one port knows it, which spares that the locks of the table and of the session.
struct KnownSession {
  std::shared_ptr<ListenerSession> session;
  absl::flat_hash_map<uint16_t, ListenerSession::Lane*> lanes;
};

ListenersPorts ports_with(const UdpSocket& bulk) {
  ListenersPorts ports{};
  ports[Traffic::bulk] = bulk.address().port;
  return ports;
}

bool is_narrow(Purpose purpose) {
  return purpose == Purpose::narrow_request || purpose == Purpose::encrypted_narrow_request;
}

bool is_from_a_caller(Purpose purpose) {
  return purpose == Purpose::request || purpose == Purpose::encrypted_request || is_narrow(purpose) ||
         purpose == Purpose::path_probe || purpose == Purpose::ping;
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
    std::optional<Delivery> got;
    while ((got = inbox_.receive(*this)) && got->purpose == Purpose::ping) echo(*got);
    if (!got) return std::nullopt;
    Request request{got->sender, {got->session, got->lane, got->from}, got->message};
    request.lacks_admission = !got->admitted;
    ListenerSession* session = find(got->session);
    if (session == nullptr) return request;
    request.features = session->other_end().shared_features();
    request.path_rate = session->path_rate.rate();
    request.path.callers_clock_ahead_ns = got->stamp_ns - stamp_of(got->arrived);
    if (entrance_.is_bulk) {
      gauge_.on_request_received(session->path_rate, got->session, got->echo,
                                 wire_bytes(got->message.size(), session->path.usable_bytes()), got->arrived);
    }
    return request;
  }

  void reply(const ReturnPath& path, Bytes head, Bytes payload) override { send(path, head, payload, {}); }
  void reply_in_parts(const ReturnPath& path, Bytes head, std::span<const Bytes> parts) override {
    send(path, head, {}, parts);
  }

  [[nodiscard]] int fd() const override { return entrance_.socket.fd(); }
  [[nodiscard]] Instant next_due() const override { return inbox_.next_due(); }

 private:
  void send(const ReturnPath& path, Bytes head, Bytes payload, std::span<const Bytes> parts) {
    ListenerSession* session = find(path.session);
    if (session == nullptr) return;
    const auto lane = static_cast<uint16_t>(path.lane);
    const Address to = path.rehearsal ? entrance_.socket.self() : path.to;
    Outbound message{to, purpose_of(path), lane, ++lane_in(*session, lane).replies, to.port, head, payload};
    message.scattered = parts;
    if (traffic_of(lane) != Traffic::control)
      message.stamp_ns = stamp_of(clock_now()) + path.callers_clock_ahead_ns;
    if (traffic_of(lane) == Traffic::bulk) {
      message.echo =
          gauge_.on_reply_sent(session->path_rate, wire_bytes(message.size(), session->path.usable_bytes()));
    }
    transmit(entrance_.socket, path.rehearsal ? nullptr : link_, *session, message);
  }

  void echo(const Delivery& ping) {
    if (ListenerSession* session = find(ping.session))
      transmit(entrance_.socket, link_, *session, echo_of(ping, ++lane_in(*session, ping.lane).replies));
  }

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
        return envelope.purpose != Purpose::probe && entrance_.takes(traffic_of(envelope.lane)) &&
               port_index_of(envelope.lane) < kMaxPortsPerCaller;
      }
      if (envelope.piece_offset == 0) answer(refusal(Purpose::unknown_session, envelope.token));
    } else if (envelope.purpose == Purpose::rehearsal) {
      screened_ = find(envelope.token);
      return screened_ != nullptr && from == entrance_.socket.self();
    } else if (envelope.purpose == Purpose::hello || envelope.purpose == Purpose::proof) {
      if (!entrance_.is_bulk) answer(table_.answer(piece, from.ip, clock_now()));
    }
    return false;
  }

  std::optional<Delivery> admit(const Piece& last, Bytes message, Address from) override {
    const Envelope& envelope = last.envelope;
    if (!screened_->open(last, from.port, message) || envelope.purpose == Purpose::rehearsal)
      return std::nullopt;
    ListenerSession::Lane& lane = lane_in(*screened_, envelope.lane);
    const uint64_t highest = lane.requests.highest();
    if (!is_new(envelope, lane, from)) return std::nullopt;
    if (entrance_.is_bulk) screened_->path_rate.losses.on_message(envelope.counter, highest);
    if (envelope.purpose == Purpose::path_probe) {
      const uint64_t counter = ++lane.replies;
      transmit(
          entrance_.socket, nullptr, *screened_,
          {from, Purpose::path_echo, envelope.lane, counter, from.port, {}, padding_for(screened_->path)});
      return std::nullopt;
    }
    std::atomic<bool>& narrow = screened_->path.narrow;
    if (const bool wanted = is_narrow(envelope.purpose);
        narrow != wanted && envelope.purpose != Purpose::ping)
      narrow = wanted;
    return Delivery{message, from, envelope.token, envelope.lane, screened_->caller, screened_->admitted};
  }

  // Only the caller can tell a repeat from another run's request, so it is told of either.
  bool is_new(const Envelope& request, ListenerSession::Lane& lane, Address from) {
    HeardHistory* history = request.step.number != 0 ? screened_->history.get() : nullptr;
    if (screened_->admit(lane, request.counter) && (history == nullptr || history->admit(request.step)))
      return true;
    if (history != nullptr) {
      transmit(entrance_.socket, nullptr, *screened_,
               {.to = from,
                .purpose = Purpose::out_of_step,
                .lane = request.lane,
                .counter = ++lane.replies,
                .callers_port = from.port,
                .step = history->latest()});
    }
    return false;
  }

  // Valid until the next call.
  ListenerSession* find(uint64_t id) {
    if (const uint64_t generation = table_.generation(); generation != known_generation_) {
      known_.clear();
      known_generation_ = generation;
    }
    if (const auto found = known_.find(id); found != known_.end())
      return found->second.session->key_is_removed() ? nullptr : found->second.session.get();
    auto session = table_.find(id);
    return session ? (known_[id].session = std::move(session)).get() : nullptr;
  }

  // Of a session that `find` has just given.
  ListenerSession::Lane& lane_in(ListenerSession& session, uint16_t number) {
    ListenerSession::Lane*& lane = known_.at(session.id()).lanes[number];
    if (lane == nullptr) lane = &session.lane(number);
    return *lane;
  }

  Entrance& entrance_;
  SessionTable& table_;
  InjectedLink* link_;
  LinkGauge& gauge_;
  Inbox inbox_;
  absl::flat_hash_map<uint64_t, KnownSession> known_;
  uint64_t known_generation_ = 0;
  ListenerSession* screened_ = nullptr;
};

class UdpListener final : public Listener {
 public:
  UdpListener(const Options& options, UdpSocket control, UdpSocket bulk)
      : bulk_(std::move(bulk), Traffic::bulk),
        table_(options.cluster_keys, ports_with(bulk_.socket), options.keeper, options.identity_key),
        link_(options.link),
        gauge_(options.gauge) {
    at_address_.emplace_back(std::move(control), Traffic::control);
  }

  Result<> add_sockets(Traffic traffic, uint32_t count) {
    if (count == 0) return {};
    ranges_[traffic] = {static_cast<uint32_t>(at_address_.size()), count};
    for (uint32_t added = 0; added < count; ++added) {
      auto socket = control().twin();
      FARFENCE_TRY(socket);
      at_address_.emplace_back(std::move(*socket), traffic);
    }
    return use_sockets(traffic, 1);
  }

  [[nodiscard]] Address address() const override { return control().address(); }
  [[nodiscard]] size_t sockets(Traffic traffic) const override { return ranges_[traffic].count; }

  std::unique_ptr<ListenerPort> open_port_at(Traffic traffic, size_t socket) override {
    FARFENCE_CHECK(socket < sockets(traffic));
    Entrance& entrance = traffic == Traffic::bulk ? bulk_ : at_address_[ranges_[traffic].first + socket];
    return std::make_unique<UdpListenerPort>(entrance, table_, link_.get(), *gauge_);
  }

  Result<> use_sockets(Traffic traffic, size_t count) override {
    FARFENCE_CHECK(count != 0 && count <= sockets(traffic));
    used_[traffic] = {ranges_[traffic].first, static_cast<uint32_t>(count)};
    return steer(control(), used_);
  }

 private:
  [[nodiscard]] const UdpSocket& control() const { return at_address_.front().socket; }

  std::deque<Entrance> at_address_;
  ByTraffic<SocketRange> ranges_;  // Of at_address_.
  ByTraffic<SocketRange> used_;
  Entrance bulk_;
  SessionTable table_;
  std::shared_ptr<InjectedLink> link_;
  std::shared_ptr<LinkGauge> gauge_;
};

}  // namespace

Result<std::unique_ptr<Listener>> Listener::create(const Options& options) {
  auto control = options.bound_socket < 0 ? UdpSocket::bind(options.address)
                                          : UdpSocket::share(options.bound_socket, options.address);
  FARFENCE_TRY(control);
  auto bulk = UdpSocket::bind({options.address.ip, 0});
  FARFENCE_TRY(bulk);
  auto listener = std::make_unique<UdpListener>(options, std::move(*control), std::move(*bulk));
  FARFENCE_TRY(listener->add_sockets(Traffic::urgent, options.urgent_sockets));
  FARFENCE_TRY(listener->add_sockets(Traffic::batch, options.batch_sockets));
  return listener;
}

}  // namespace farfence::net
