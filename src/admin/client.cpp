#include "admin/client.h"

#include <algorithm>
#include <optional>

#include "admin/operators.h"
#include "net/address.h"
#include "net/waiter.h"
#include "wire/codec.h"
#include "wire/messages.h"

namespace farfence::admin {
namespace {

constexpr Duration kFirstRetry = 2ms;
constexpr Duration kLongestPoll = 50ms;  // Of a node that says it is working.
// A silent node is asked ever more slowly, or slices that are only queued would be sent many times over.
constexpr int kRetriesInPatience = 6;
constexpr Duration kStagger = 100us;  // Between nodes, so that their replies do not overflow the socket.
constexpr int kMostStamps = 100;

Result<Json> parse_reply(const std::string& text) {
  Json reply = Json::parse(text, nullptr, false);
  if (!reply.is_object()) return fail("its reply is not a JSON object");
  const auto failure = reply.find("error");
  if (failure == reply.end()) return reply;
  return fail("{}", failure->is_string() ? failure->get<std::string>() : to_text(*failure));
}

// One request to one node.
class Exchange {
 public:
  Exchange(Address node, std::string request, uint64_t id, Instant start, Duration patience, Duration longest)
      : node_(node),
        request_(std::move(request)),
        id_(id),
        patience_(patience),
        longest_(longest),
        start_(start),
        next_send_(start) {
    if (request_.size() > kMaxRequestBytes) finish(fail("the request is too large"));
  }

  // Sends or gives up if it is time to, and returns when to call again.
  Instant advance(Sender& sender, Instant now) {
    if (outcome_) return kNever;
    if (now < next_send_) return next_send_;
    if (waited_ > patience_) return finish(fail("no answer"));
    if (now - start_ - patience_ > longest_) return finish(fail("it did not finish the command"));
    const wire::Header header{.kind = wire::Kind::admin, .id = id_};
    const Slice wanted{.offset = static_cast<uint32_t>(text_.size())};
    sender.send(node_, Traffic::control, wire::Writer().put(header).put(wanted).bytes(),
                std::as_bytes(std::span(request_)));
    next_send_ = now + retry_;
    waited_ += retry_;
    retry_ = std::min(2 * retry_, patience_ / kRetriesInPatience);
    return next_send_;
  }

  void on_reply(const net::Reply& reply, const wire::Header& header, wire::Reader reader, Instant now) {
    if (outcome_) return;
    waited_ = {};
    if (header.status == wire::Status::working) {
      retry_ = std::min(retry_, kLongestPoll);
      next_send_ = std::min(next_send_, now + retry_);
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
  uint64_t id_;
  Duration patience_;
  Duration longest_;
  Instant start_;
  // The planned waits since the last answer. If this process is held up, that is not the node's silence.
  Duration waited_{};
  Instant next_send_;
  Duration retry_ = kFirstRetry;
  std::string text_;
  size_t total_ = 0;
  Key author_{};  // Of the text.
  bool admitted_ = false;
  std::optional<Result<Json>> outcome_;
};

}  // namespace

Result<Client> Client::create(const net::ClusterKeys& cluster_keys, Ip bind_ip, const Key& operator_key) {
  auto caller = net::Caller::create(
      {.cluster_keys = cluster_keys, .identity_key = operator_key, .bind_ip = bind_ip, .calls_hosts = true});
  FARFENCE_TRY(caller);
  auto port = (*caller)->open_port();
  FARFENCE_TRY(port);
  return Client(std::move(*caller), std::move(*port));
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
  const uint64_t first_id = next_id_;
  std::vector<Exchange> exchanges;
  Instant start = clock_now();
  for (const auto& [node, request] : questions) {
    exchanges.emplace_back(node, to_text(request), next_id_++, std::exchange(start, start + kStagger),
                           patience, longest);
  }

  for (;;) {
    while (const auto reply = port_->receive()) {
      wire::Reader reader(reply->message);
      const auto* header = reader.take<wire::Header>();
      if (header == nullptr || header->id - first_id >= exchanges.size()) continue;
      Exchange& exchange = exchanges[header->id - first_id];
      if (exchange.node() == reply->from) exchange.on_reply(*reply, *header, reader, clock_now());
    }
    const Instant now = clock_now();
    Instant wake = kNever;
    for (Exchange& exchange : exchanges) {
      wake = std::min(wake, exchange.advance(*port_, now));
    }
    if (wake == kNever) break;
    net::wait_readable({port_->fd()}, std::min(wake, port_->next_due()));
  }

  std::vector<Result<Json>> outcomes;
  outcomes.reserve(exchanges.size());
  for (Exchange& exchange : exchanges) {
    const Question& question = questions[outcomes.size()];
    Result<Json>& outcome = outcomes.emplace_back(exchange.take_outcome().map_error(
        [&](const std::string& cause) { return caller_->problem(exchange.node()).value_or(cause); }));
    if (!outcome || exchange.is_from_admitted()) continue;
    if (const Result<> host = check_host(question, exchange.author(), *outcome); !host)
      outcome = fail("{}", host.error());
  }
  return outcomes;
}

Result<> Client::check_host(const Question& question, const Key& author, const Json& reply) {
  if (question.request.at("command") == "status") {
    if (reply.value("role", Json()) != "host") return fail("{}", net::kNotAdmitted);
    if (reply.value("identity", Json()) != net::identity_of(author))
      return fail("what answers there does not have the key of the host that it claims to be");
    hosts_[question.node] = author;
  }
  if (hosts_[question.node] != author) return fail("another node has begun to answer there");
  return {};
}

}  // namespace farfence::admin
