#include "net/caller.h"

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <map>
#include <vector>

#include "crypto/key_agreement.h"
#include "net/flows.h"
#include "net/inbox.h"
#include "net/outbound.h"
#include "net/peer.h"

namespace farfence::net {
namespace {

constexpr size_t kMaxPartialReplies = 64;
// Requests wait for a handshake, up to this many for each listener and for this long.
constexpr size_t kMaxWaitingRequests = 16;
constexpr Duration kMaxWait = 1s;
// A port repeats its handshake step on a send, but no sooner than the first; without sends, after the second.
// Both grow while the listener does not answer.
constexpr Duration kLeastStepGap = 2ms;
constexpr Duration kStepRetry = 50ms;
// Of a restarted listener's sockets, only the one at its address is where it was, so requests to the others
// get no refusal. After this much silence that one is asked.
constexpr Duration kProbeAfter = 3ms;

bool is_for_a_caller(Purpose purpose) {
  return purpose == Purpose::reply || purpose == Purpose::sealed_reply || purpose == Purpose::path_echo ||
         purpose == Purpose::ping_echo || purpose == Purpose::out_of_step ||
         purpose == Purpose::encrypted_reply;
}

struct WaitingRequest {
  Traffic traffic;
  std::vector<std::byte> message;
  Instant expires_at;
};

// One port's dealings with one listener.
struct Route {
  Address listener;
  Peer& peer;
  std::shared_ptr<CallerSession> session;
  ByTraffic<LaneCounters> lanes;
  uint64_t step_token = 0;
  Instant step_sent_at{};
  Instant steps_began = kNever;  // Of those that are unanswered.
  std::deque<WaitingRequest> waiting;
  Instant probe_at = kNever;
  MissedReplies missed;
  Ip source;       // The peer's last choice, or the wildcard if there is none to make.
  Flow main_flow;  // To the listener's address.
  Flow bulk_flow;

  [[nodiscard]] Duration step_backoff() const {
    return (step_sent_at - std::min(steps_began, step_sent_at)) / 2;
  }
  Flow& flow_of(Traffic traffic) { return traffic == Traffic::bulk ? bulk_flow : main_flow; }
  [[nodiscard]] OwnHistory* history_of(Traffic traffic) const {
    return makes_history(traffic) ? peer.history() : nullptr;
  }
  [[nodiscard]] Address address_for(Traffic traffic) const {
    const uint32_t own_port = session->ports[traffic];
    return {listener.ip, own_port != 0 ? own_port : listener.port};
  }
};

// What a port inherits from the last one that had its index: the lanes' counters must go on rising.
struct Seat {
  uint32_t index = 0;
  absl::flat_hash_map<Address, std::unique_ptr<Route>> by_address;
  absl::flat_hash_map<uint64_t, Route*> by_session;
  absl::flat_hash_map<uint64_t, Route*> by_step_token;
};

class UdpCaller final : public Caller {
 public:
  explicit UdpCaller(const Options& options)
      : keys_{options.cluster_keys, options.identity_key, public_key_of(options.identity_key),
              options.calls_hosts},
        bind_ip_(options.bind_ip),
        link_(options.link),
        gauge_(options.gauge),
        on_other_run_(options.on_other_run) {
    if (options.book != nullptr) read(*options.book);
  }

  Result<std::unique_ptr<CallerPort>> open_port() override;

  [[nodiscard]] std::optional<std::string> problem(Address listener) const override {
    const std::scoped_lock lock(mutex_);
    const auto found = peers_.find(listener);
    return found == peers_.end() ? std::nullopt : found->second.problem();
  }

  [[nodiscard]] bool drops_large_datagrams(Address listener) const override {
    const auto session = session_with(listener);
    return session && session->probes.keep_failing();
  }

  [[nodiscard]] std::optional<wire::Announcement> announcement_of(Address listener) const override {
    const auto session = session_with(listener);
    return session ? std::optional(session->other_end()) : std::nullopt;
  }

  [[nodiscard]] double framing() const override {
    return static_cast<double>(wire_bytes(kMaxMessageBytes, narrowest_datagram_)) / kMaxMessageBytes;
  }

  [[nodiscard]] LinkGauge& gauge() const override { return *gauge_; }

  // A lost race is made good by the next send.
  void note_path(const Session& session) {
    const uint32_t datagram = session.path.datagram_bytes.load(std::memory_order_relaxed);
    if (datagram < narrowest_datagram_.load(std::memory_order_relaxed)) narrowest_datagram_ = datagram;
  }

  Peer& peer_at(Address listener) {
    const std::scoped_lock lock(mutex_);
    if (const auto found = peers_.find(listener); found != peers_.end()) return found->second;
    return peers_.try_emplace(listener, keys_, on_other_run_ ? history_with(listener) : nullptr)
        .first->second;
  }

  void report_other_run(Address listener) const { on_other_run_(listener); }

  void vacate(Seat seat) {
    const std::scoped_lock lock(mutex_);
    free_seats_.push_back(std::move(seat));
  }

 private:
  // Only once, since a backup may be copied over it in use.
  void read(HistoryBook& book) {
    books_key_ = book.key;
    for (HistoryCounts& entry : book.entries) {
      if (const uint64_t name = entry.name; name != 0) {
        inherited_[name] = std::make_unique<OwnHistory>(name, &entry);
      } else {
        free_entries_.push_back(&entry);
      }
    }
  }

  // A clone works out the same name, even for a listener that it meets later. No two addresses may share one,
  // since they could be one listener's.
  std::unique_ptr<OwnHistory> history_with(Address listener) {
    const auto name_under = [&](const Key& key) {
      return std::bit_cast<std::array<uint64_t, 4>>(derive_key(key, "history", {bytes_of(listener)}))[0] | 1;
    };
    const uint64_t name = name_under(books_key_);
    if (auto inherited = inherited_.extract(name)) return std::move(inherited.mapped());
    if (free_entries_.empty()) return std::make_unique<OwnHistory>(name_under(life_));
    HistoryCounts* const entry = free_entries_.back();
    free_entries_.pop_back();
    entry->name = name;
    return std::make_unique<OwnHistory>(name, entry);
  }

  [[nodiscard]] std::shared_ptr<CallerSession> session_with(Address listener) const {
    const std::scoped_lock lock(mutex_);
    const auto found = peers_.find(listener);
    return found == peers_.end() ? nullptr : found->second.session();
  }

  const CallerKeys keys_;
  const Ip bind_ip_;
  const std::shared_ptr<InjectedLink> link_;
  const std::shared_ptr<LinkGauge> gauge_;
  const std::function<void(Address)> on_other_run_;
  Key books_key_{};
  const Key life_ = random_value<Key>();
  mutable std::mutex mutex_;
  std::map<uint64_t, std::unique_ptr<OwnHistory>> inherited_;  // By name, until their listeners are called.
  std::vector<HistoryCounts*> free_entries_;
  std::map<Address, Peer> peers_;
  std::vector<Seat> free_seats_;
  uint32_t seat_count_ = 0;
  std::atomic<uint32_t> narrowest_datagram_ = kMaxDatagramBytes;
};

class UdpCallerPort final : public CallerPort, Gate {
 public:
  UdpCallerPort(UdpCaller& caller, Seat seat, std::unique_ptr<Flows> flows, InjectedLink* link)
      : caller_(caller), seat_(std::move(seat)), flows_(std::move(flows)), link_(link) {}

  ~UdpCallerPort() override {
    for (auto& [address, route] : seat_.by_address) {
      route->waiting.clear();
      route->step_sent_at = {};
      route->steps_began = kNever;
      route->probe_at = kNever;
    }
    flows_.reset();
    caller_.vacate(std::move(seat_));
  }

  void send(Address to, Traffic traffic, Bytes head, Bytes payload) override {
    Route& route = route_to(to);
    if (flows_->home().has_choice_of_source(to.ip))
      route.source = route.peer.source.for_request(to, clock_now());
    if (join_session(route)) {
      flows_->on_request(route.flow_of(traffic), to.ip);
      send_now(route, traffic, head, payload);
    } else {
      flows_->on_request(route.main_flow, to.ip);
      wait_for_session(route, traffic, head, payload);
    }
    chase_at_ = std::min({chase_at_, route.main_flow.review_at, route.bulk_flow.review_at});
  }

  std::optional<Reply> receive() override {
    while (const std::optional<Delivery> got = next_delivery()) {
      Reply reply{
          .from = got->from, .message = got->message, .listener = got->sender, .admitted = got->admitted};
      if (traffic_of(got->lane) == Traffic::control) return reply;
      reply.arrived = got->arrived;
      reply.transit = Duration(static_cast<int32_t>(stamp_of(got->arrived) - got->stamp_ns));
      note_transit(*got, reply.transit);
      if (traffic_of(got->lane) == Traffic::bulk) reply.queued = measure(*got, reply.transit);
      if (got->purpose != Purpose::ping_echo) return reply;
    }
    if (chase_at_ != kNever && clock_now() >= chase_at_) chase_silent_listeners();
    return std::nullopt;
  }

  [[nodiscard]] int fd() const override { return flows_->fd(); }
  [[nodiscard]] Instant next_due() const override { return std::min(inbox_.next_due(), chase_at_); }

 private:
  // The inbox stays with a detour until it has taken all from there.
  std::optional<Delivery> next_delivery() {
    if (&inbox_.socket() != &flows_->home()) {
      if (auto got = inbox_.receive(*this)) return got;
      inbox_.turn_to(flows_->home());
    }
    if (auto got = inbox_.receive(*this)) return got;
    const UdpSocket* detour = flows_->readable_detour();
    if (detour == nullptr) return std::nullopt;
    inbox_.turn_to(*detour);
    auto got = inbox_.receive(*this);
    if (!got) inbox_.turn_to(flows_->home());
    return got;
  }

  UdpSocket& socket_for(Route& route, Traffic traffic) {
    UdpSocket& socket = flows_->socket_of(route.flow_of(traffic));
    socket.choose_source(route.source);
    return socket;
  }

  Route& route_to(Address listener) {
    auto& route = seat_.by_address[listener];
    if (!route) route = std::make_unique<Route>(listener, caller_.peer_at(listener));
    return *route;
  }

  // Takes up the peer's current session, if it has one, and sends what waited for it.
  bool join_session(Route& route) {
    if (route.session && !route.session->is_over()) return true;
    auto session = route.peer.session();
    if (!session) return false;
    if (route.session) seat_.by_session.erase(route.session->id());
    seat_.by_session[session->id()] = &route;
    route.session = std::move(session);
    route.lanes = {};
    route.missed = {};
    route.main_flow.doubt = route.bulk_flow.doubt = {};
    route.step_sent_at = {};
    route.steps_began = kNever;
    for (const WaitingRequest& request : route.waiting) send_now(route, request.traffic, request.message, {});
    route.waiting.clear();
    return true;
  }

  Outbound next_message(Route& route, Traffic traffic, Purpose purpose, Bytes head, Bytes payload) const {
    return {.to = route.address_for(traffic),
            .purpose = purpose,
            .lane = lane_of(seat_.index, traffic),
            .counter = ++route.lanes[traffic].sent,
            .head = head,
            .payload = payload};
  }

  static void send_from(UdpSocket& socket, InjectedLink* link, Route& route, Outbound message) {
    socket.set_class(traffic_of(message.lane));
    message.callers_port = socket.address().port;
    transmit(socket, link, *route.session, message);
  }

  void send_now(Route& route, Traffic traffic, Bytes head, Bytes payload) {
    std::atomic<bool>& narrow = route.session->path.narrow;
    const bool probing = (route.missed.on_request(route.session->delay) || narrow) &&
                         route.session->probes.take_turn(clock_now());
    if (probing) narrow = true;
    const Purpose purpose = narrow ? Purpose::narrow_request : Purpose::request;
    Outbound message = next_message(route, traffic, purpose, head, payload);
    if (traffic != Traffic::control) stamp(message, route, traffic);
    if (OwnHistory* history = route.history_of(traffic)) message.step = history->next_step();
    send_from(socket_for(route, traffic), link_, route, message);
    if (message.to != route.listener && route.probe_at == kNever) {
      route.probe_at = clock_now() + kProbeAfter + route.session->delay.allowance();
      chase_at_ = std::min(chase_at_, route.probe_at);
    }
    if (probing) probe_path(route);
    if (traffic == Traffic::bulk) ping_if_due(route);
    caller_.note_path(*route.session);
  }

  void ping_if_due(Route& route) {
    const std::optional<MarkFinder::Pair> pair =
        caller_.gauge().marks().take_pair(caller_.gauge().rate(), clock_now());
    if (!pair) return;
    for (const MarkFinder::Ping& ping : *pair) {
      Outbound message = next_message(route, Traffic::bulk, Purpose::ping, bytes_of(ping), {});
      message.marked_alone = ping.marked != 0;
      message.stamp_ns = stamp_of(clock_now());
      send_from(socket_for(route, Traffic::bulk), link_, route, message);
    }
  }

  void stamp(Outbound& request, Route& route, Traffic traffic) {
    socket_for(route, traffic).note_arrivals();
    const Instant now = clock_now();
    request.stamp_ns = stamp_of(now);
    if (traffic != Traffic::bulk) return;
    const size_t bytes =
        wire_bytes(request.head.size() + request.payload.size(), route.session->path.usable_bytes());
    request.echo = caller_.gauge().on_request_sent(route.session->transits, bytes, now);
  }

  void note_transit(const Delivery& reply, Duration transit) {
    const auto found = seat_.by_session.find(reply.session);
    if (found != seat_.by_session.end() && transit >= Duration::zero())
      found->second->session->delay.on_reply(transit);
  }

  // Returns the time that it spent in queues.
  Duration measure(const Delivery& reply, Duration transit) {
    const auto found = seat_.by_session.find(reply.session);
    if (found == seat_.by_session.end() || transit < Duration::zero()) return {};
    if (reply.purpose == Purpose::ping_echo) {
      caller_.gauge().marks().on_echo(wire::resized<MarkFinder::Ping>(reply.message), transit);
      return {};
    }
    CallerSession& session = *found->second->session;
    const Duration queue = caller_.gauge().on_reply_received(
        session.transits, reply.session, transit,
        wire_bytes(reply.message.size(), session.path.usable_bytes()), reply.arrived, reply.echo);
    session.probes.on_queue(queue);
    return queue;
  }

  void probe_path(Route& route) {
    send_from(
        socket_for(route, Traffic::control), nullptr, route,
        next_message(route, Traffic::control, Purpose::path_probe, {}, padding_for(route.session->path)));
  }

  // The echo of an empty ping brings the flow home.
  void review_detour(Route& route, Traffic traffic, Instant now) {
    Flow& flow = route.flow_of(traffic);
    if (flow.review_at <= now && flows_->review(flow, now) && route.session) {
      flows_->home().choose_source(route.source);
      send_from(flows_->home(), nullptr, route, next_message(route, traffic, Purpose::ping, {}, {}));
    }
    chase_at_ = std::min(chase_at_, flow.review_at);
  }

  void wait_for_session(Route& route, Traffic traffic, Bytes head, Bytes payload) {
    const Instant now = clock_now();
    if (route.waiting.size() == kMaxWaitingRequests) route.waiting.pop_front();
    std::vector<std::byte> message(head.begin(), head.end());
    message.insert(message.end(), payload.begin(), payload.end());
    route.waiting.push_back({traffic, std::move(message), now + kMaxWait});
    chase_at_ = std::min(chase_at_, now + kStepRetry);
    send_step_unless_recent(route);
  }

  void chase_silent_listeners() {
    const Instant now = clock_now();
    chase_at_ = kNever;
    for (auto& [address, route] : seat_.by_address) {
      if (route->probe_at <= now) probe(*route);
      retry_handshake(*route, now);
      for (const Traffic traffic : {Traffic::control, Traffic::bulk}) review_detour(*route, traffic, now);
      chase_at_ = std::min(chase_at_, route->probe_at);
    }
  }

  void probe(Route& route) {
    socket_for(route, Traffic::control)
        .send(route.listener, least_part_of({.purpose = Purpose::probe, .token = route.session->id()}));
    route.probe_at = kNever;
  }

  void retry_handshake(Route& route, Instant now) {
    std::erase_if(route.waiting, [&](const WaitingRequest& request) { return request.expires_at <= now; });
    if (route.waiting.empty() || join_session(route)) return;
    const auto due = [&] { return route.step_sent_at + std::max(kStepRetry, route.step_backoff()); };
    if (now >= due()) {
      flows_->on_request(route.main_flow, route.listener.ip);
      send_step(route);
    }
    chase_at_ = std::min(chase_at_, due());
  }

  void send_step_unless_recent(Route& route) {
    const Duration gap = std::clamp(route.step_backoff(), kLeastStepGap, kStepRetry);
    if (clock_now() - route.step_sent_at >= gap) send_step(route);
  }

  void send_step(Route& route) {
    const HandshakeDatagram step = route.peer.next_step();
    seat_.by_step_token.erase(std::exchange(route.step_token, step.envelope.token));
    seat_.by_step_token[route.step_token] = &route;
    route.step_sent_at = clock_now();
    route.steps_began = std::min(route.steps_began, route.step_sent_at);
    UdpSocket& socket = socket_for(route, Traffic::control);
    socket.set_class(Traffic::control);
    socket.send(route.listener, step.bytes());
  }

  // Goes by tokens, not by the sender's address: a listener with several may answer from any.
  bool screen(const Piece& piece, Address /*from*/) override {
    const Envelope& envelope = piece.envelope;
    if (const auto found = seat_.by_session.find(envelope.token); found != seat_.by_session.end()) {
      screened_ = found->second;
      if (envelope.version == kProtocolVersion && is_for_a_caller(envelope.purpose)) {
        return port_index_of(envelope.lane) == seat_.index;
      }
      // Anyone can forge a refusal, so it only prompts a question that the listener must sign its answer to.
      send_step_unless_recent(*screened_);
      return false;
    }
    if (const auto found = seat_.by_step_token.find(envelope.token); found != seat_.by_step_token.end()) {
      Route* const route = found->second;
      flows_->on_answer(route->main_flow, inbox_.socket());
      route->steps_began = kNever;
      if (route->peer.advance(piece)) send_step(*route);
      join_session(*route);
    }
    return false;
  }

  std::optional<Delivery> admit(const Piece& last, Bytes message, Address /*from*/) override {
    const Envelope& envelope = last.envelope;
    ReplayWindow& window = screened_->lanes[traffic_of(envelope.lane)].received;
    const uint64_t highest = window.highest();
    if (!screened_->session->open(last, inbox_.socket().address().port, message) ||
        !window.admit(envelope.counter)) {
      return std::nullopt;
    }
    flows_->on_answer(screened_->flow_of(traffic_of(envelope.lane)), inbox_.socket());
    if (!screened_->source.is_any()) screened_->peer.source.on_answer();
    if (envelope.purpose == Purpose::ping_echo && message.empty()) return std::nullopt;
    CallerSession& session = *screened_->session;
    if (envelope.purpose == Purpose::path_echo) {
      session.path.narrow = false;
      session.probes.on_echo(clock_now());
      return std::nullopt;
    }
    OwnHistory* history = screened_->history_of(traffic_of(envelope.lane));
    if (envelope.purpose == Purpose::out_of_step) {
      if (history != nullptr && history->excludes(envelope.step))
        caller_.report_other_run(screened_->listener);
      return std::nullopt;
    }
    if (history != nullptr && envelope.purpose != Purpose::ping_echo) history->on_answer();
    if (session.path.narrow) session.probes.on_narrow_reply();
    if (traffic_of(envelope.lane) == Traffic::bulk)
      session.transits.losses.on_message(envelope.counter, highest);
    screened_->missed.on_reply();
    screened_->probe_at = kNever;
    return Delivery{message,       screened_->listener, envelope.token,
                    envelope.lane, session.listener,    session.admitted};
  }

  UdpCaller& caller_;
  Seat seat_;
  std::unique_ptr<Flows> flows_;
  InjectedLink* link_;
  Reassembly reassembly_{kMaxPartialReplies};
  Inbox inbox_{flows_->home(), reassembly_, link_};
  Route* screened_ = nullptr;
  Instant chase_at_ = kNever;
};

Result<std::unique_ptr<CallerPort>> UdpCaller::open_port() {
  auto flows = Flows::open(bind_ip_);
  FARFENCE_TRY(flows);
  const std::scoped_lock lock(mutex_);
  if (free_seats_.empty()) {
    if (seat_count_ == kMaxPortsPerCaller)
      return fail("a node cannot have over {} ports open", kMaxPortsPerCaller);
    free_seats_.push_back({.index = seat_count_++});
  }
  auto port =
      std::make_unique<UdpCallerPort>(*this, std::move(free_seats_.back()), std::move(*flows), link_.get());
  free_seats_.pop_back();
  return port;
}

}  // namespace

Result<std::unique_ptr<Caller>> Caller::create(const Options& options) {
  FARFENCE_TRY(
      UdpSocket::bind({options.bind_ip, 0}));  // A bad address should fail now, not at the first port.
  return std::make_unique<UdpCaller>(options);
}

}  // namespace farfence::net
