#include "admin/client.h"

#include <algorithm>
#include <future>
#include <optional>

#include "admin/operators.h"
#include "net/address.h"
#include "net/waiter.h"
#include "wire/codec.h"
#include "wire/messages.h"

namespace farfence::admin {
namespace {

constexpr Duration kFirstPoll = 2ms;  // Of a node that says it is working.
constexpr Duration kLongestPoll = 50ms;
// A silent node is asked ever more slowly, or slices that are only queued would be sent many times over.
constexpr Duration kFirstRetry = 20ms;
constexpr int kRetriesInPatience = 6;
constexpr ptrdiff_t kMostExpected = 64;   // On each port, so that the replies do not overflow it.
constexpr size_t kQuestionsInTurn = 128;  // For one port. So a small fleet takes no further thread.
constexpr int kMostStamps = 100;

Result<Json> parse_reply(const std::string& text) {
  Json reply = Json::parse(text, nullptr, false);
  if (!reply.is_object()) return fail("its reply is not a JSON object");
  const auto failure = reply.find("error");
  if (failure == reply.end()) return reply;
  return fail("{}", failure->is_string() ? failure->get<std::string>() : to_text(*failure));
}

}  // namespace

// One request to one node.
class Inquiry::Exchange {
 public:
  Exchange(Address node, const Json& request, uint64_t id, Duration patience, Duration longest)
      : node_(node),
        request_(to_text(request)),
        asks_status_(request.contains("command") && request.at("command") == "status"),
        id_(id),
        patience_(patience),
        longest_(longest) {
    if (request_.size() > kMaxRequestBytes) finish(fail("the request is too large"));
  }

  // It has asked just once since the last reply.
  [[nodiscard]] bool expects_reply() const { return unanswered_ == 1 && !outcome_; }
  [[nodiscard]] bool is_ready_to_ask(Instant now) const {
    return unanswered_ == 0 && now >= next_send_ && !outcome_;
  }

  // Sends or gives up if it is time to, and returns when to call again.
  Instant advance(Sender& sender, Instant now) {
    if (outcome_) return kNever;
    if (now < next_send_) return next_send_;
    start_ = std::min(start_, now);
    if (waited_ >= patience_) return finish(fail("no answer"));
    if (now - start_ - patience_ > longest_) return finish(fail("it did not finish the command"));
    const wire::Header header{.kind = wire::Kind::admin, .id = id_};
    const Slice wanted{.offset = static_cast<uint32_t>(text_.size())};
    sender.send(node_, Traffic::control, wire::Writer().put(header).put(wanted).bytes(),
                std::as_bytes(std::span(request_)));
    const Duration retry =
        std::min({kFirstRetry + waited_, patience_ / kRetriesInPatience, patience_ - waited_});
    ++unanswered_;
    waited_ += retry;
    return next_send_ = now + retry;
  }

  void on_reply(const net::Reply& reply, const wire::Header& header, wire::Reader reader, Instant now) {
    if (outcome_) return;
    waited_ = {};
    unanswered_ = 0;
    if (header.status == wire::Status::working) {
      next_send_ = now + std::clamp<Duration>((now - start_) / 2, kFirstPoll, kLongestPoll);
      return;
    }
    const auto* slice = reader.take<Slice>();
    if (header.status != wire::Status::ok || slice == nullptr || slice->total > kMaxReplyBytes) {
      finish(fail("it did not understand the request"));
    } else if ((slice->total != total_ || reply.listener != author_) && !text_.empty()) {
      text_.clear();  // The node restarted, or dropped the reply, between two slices.
    } else if (slice->offset == text_.size()) {
      total_ = slice->total;
      author_ = reply.listener;
      admitted_ = reply.admitted;
      text_.append(reinterpret_cast<const char*>(reader.rest().data()), reader.rest().size());
      next_send_ = now;
      if (text_.size() >= total_) finish(parse_reply(text_));
    }
  }

  [[nodiscard]] Address node() const { return node_; }
  [[nodiscard]] bool asks_status() const { return asks_status_; }
  [[nodiscard]] Duration waited() const { return waited_; }
  [[nodiscard]] const Key& author() const { return author_; }
  [[nodiscard]] bool is_from_admitted() const { return admitted_; }
  Result<Json> take_outcome() { return std::move(outcome_).value_or(fail("no answer")); }

 private:
  Instant finish(Result<Json> outcome) {
    outcome_ = std::move(outcome);
    return kNever;
  }

  Address node_;
  std::string request_;
  bool asks_status_;
  uint64_t id_;
  Duration patience_;
  Duration longest_;
  Instant start_ = kNever;
  // The planned waits since the last answer. If this process is held up, that is not the node's silence.
  Duration waited_{};
  unsigned unanswered_ = 0;
  Instant next_send_{};
  std::string text_;
  size_t total_ = 0;
  Key author_{};  // Of the text.
  bool admitted_ = false;
  std::optional<Result<Json>> outcome_;
};

Inquiry::Inquiry(Client& client, Duration patience, Duration longest)
    : client_(client), patience_(patience), longest_(longest) {}

Inquiry::~Inquiry() = default;

bool Inquiry::is_over() const { return std::ranges::all_of(exchanges_, &Exchanges::empty); }

void Inquiry::ask(Address node, const Json& request) {
  const uint64_t id = client_.next_id_++;
  const size_t question = id - first_id_;
  exchanges_[question / kQuestionsInTurn % exchanges_.size()][question] =
      std::make_unique<Exchange>(node, request, id, patience_, longest_);
}

std::vector<Inquiry::Outcome> Inquiry::wait(Duration silence) {
  std::vector<std::future<Exchanges>> parts;
  for (size_t port = 0; port < exchanges_.size(); ++port) {
    if (exchanges_[port].empty()) continue;
    parts.push_back(std::async(parts.empty() ? std::launch::deferred : std::launch::async, [=, this] {
      return wait_on(*client_.ports_[port], exchanges_[port], silence);
    }));
  }
  std::vector<Outcome> outcomes;
  for (std::future<Exchanges>& part : parts) {
    for (const auto& [question, exchange] : part.get()) outcomes.push_back({question, outcome_of(*exchange)});
  }
  return outcomes;
}

// Takes out those that end.
Inquiry::Exchanges Inquiry::wait_on(net::CallerPort& port, Exchanges& exchanges, Duration silence) const {
  for (Exchanges ended;;) {
    while (const auto reply = port.receive()) {
      wire::Reader reader(reply->message);
      const auto* header = reader.take<wire::Header>();
      const auto found = header != nullptr ? exchanges.find(header->id - first_id_) : exchanges.end();
      if (found != exchanges.end() && found->second->node() == reply->from)
        found->second->on_reply(*reply, *header, reader, clock_now());
    }
    const Instant now = clock_now();
    Instant wake = kNever;
    bool any_is_awaited = false;
    ptrdiff_t expected =
        std::ranges::count_if(exchanges, [](const auto& entry) { return entry.second->expects_reply(); });
    for (auto next = exchanges.begin(); next != exchanges.end();) {
      Exchange& exchange = *next->second;
      const bool must_wait = exchange.is_ready_to_ask(now) && expected++ >= kMostExpected;
      const Instant due = must_wait ? now + kFirstPoll : exchange.advance(port, now);
      if (due == kNever) {
        ended.insert(exchanges.extract(next++));
        continue;
      }
      wake = std::min(wake, due);
      any_is_awaited |= exchange.waited() <= silence;
      ++next;
    }
    if (!any_is_awaited) return ended;
    net::wait_readable({port.fd()}, std::min(wake, port.next_due()));
  }
}

Result<Json> Inquiry::outcome_of(Exchange& exchange) {
  Result<Json> outcome = exchange.take_outcome().map_error(
      [&](const std::string& cause) { return client_.caller_->problem(exchange.node()).value_or(cause); });
  if (outcome && !exchange.is_from_admitted())
    FARFENCE_TRY(client_.check_host(exchange.node(), exchange.asks_status(), exchange.author(), *outcome));
  return outcome;
}

Result<Client> Client::create(const net::ClusterKeys& cluster_keys, Ip bind_ip, const Key& operator_key) {
  auto caller = net::Caller::create(
      {.cluster_keys = cluster_keys, .identity_key = operator_key, .bind_ip = bind_ip, .calls_hosts = true});
  FARFENCE_TRY(caller);
  Client client(std::move(*caller));
  for (std::unique_ptr<net::CallerPort>& port : client.ports_) {
    auto opened = client.caller_->open_port();
    FARFENCE_TRY(opened);
    port = std::move(*opened);
  }
  return client;
}

Result<Json> Client::ask(Address node, const Json& request, Duration patience, Duration longest) {
  return std::move(ask_all({&node, 1}, request, patience, longest).front());
}

std::vector<Result<Json>> Client::ask_all(std::span<const Address> nodes, const Json& request,
                                          Duration patience, Duration longest) {
  std::vector<Question> questions;
  for (const Address node : nodes) {
    questions.push_back({node, request});
    if (request.is_object() && !is_query(request)) questions.back().request["stamp"] = 0;
  }
  std::vector<Result<Json>> outcomes = exchange(questions, patience, longest);
  for (int round = 0;; ++round) {
    std::vector<size_t> places;
    std::vector<Question> again;
    for (size_t place = 0; place < outcomes.size(); ++place) {
      if (!outcomes[place] || !outcomes[place]->contains("fresh_stamp")) continue;
      places.push_back(place);
      again.emplace_back(questions[place]).request["stamp"] = outcomes[place]->at("fresh_stamp");
      outcomes[place] = fail("other commands kept overtaking this one");
    }
    if (again.empty() || round == kMostStamps) return outcomes;
    auto replies = exchange(again, patience, longest);
    for (size_t index = 0; index < places.size(); ++index)
      outcomes[places[index]] = std::move(replies[index]);
  }
}

std::vector<Result<Json>> Client::exchange(std::span<const Question> questions, Duration patience,
                                           Duration longest) {
  Inquiry inquiry(*this, patience, longest);
  for (const auto& [node, request] : questions) inquiry.ask(node, request);
  std::vector<Result<Json>> replies(questions.size());
  for (auto& [question, reply] : inquiry.wait()) replies[question] = std::move(reply);
  return replies;
}

Result<> Client::check_host(Address node, bool is_status, const Key& author, const Json& reply) {
  if (is_status) {
    if (reply.value("role", Json()) != "host") return fail("{}", net::kNotAdmitted);
    if (reply.value("identity", Json()) != net::identity_of(author))
      return fail("what answers there does not have the key of the host that it claims to be");
    hosts_[node] = author;
  }
  if (hosts_[node] != author) return fail("another node has begun to answer there");
  return {};
}

}  // namespace farfence::admin
