#include "census.h"

#include <netinet/ip.h>
#include <netinet/udp.h>

#include <bit>

#include "net/path.h"
#include "wire/sync.h"

namespace farfence::faults {
namespace {

using net::Purpose;
using wire::Kind;
using wire::PageItem;

constexpr size_t kHeaderBytes = sizeof(iphdr) + sizeof(udphdr);
constexpr size_t kLongestHead = 8 << 10;

// See Rig.ip.
bool is_donor(uint32_t address) { return (address >> 8 & 0xff) == 1; }
uint64_t bit_of(uint32_t donor) { return uint64_t{1} << donor % 64; }

bool is_request(Purpose purpose) {
  return purpose == Purpose::request || purpose == Purpose::narrow_request ||
         purpose == Purpose::encrypted_request || purpose == Purpose::encrypted_narrow_request;
}
bool is_reply(Purpose purpose) {
  return purpose == Purpose::reply || purpose == Purpose::sealed_reply || purpose == Purpose::encrypted_reply;
}

std::string_view transports_own(Purpose purpose) {
  if (purpose <= Purpose::welcome) return "handshakes";
  if (purpose == Purpose::probe) return "probes";
  if (purpose == Purpose::path_probe || purpose == Purpose::path_echo) return "path_probes";
  return purpose == Purpose::ping || purpose == Purpose::ping_echo ? "pings" : "other";
}

std::string_view bookkeeping(Kind kind) {
  if (kind == Kind::sync) return "syncs";
  if (kind == Kind::grant || kind == Kind::audit) return "grants";
  return kind == Kind::free || kind == Kind::list ? "frees" : "other";
}

}  // namespace

// A message that has lost a piece stays unfinished.
std::optional<Census::Message> Census::join(Unfinished& unfinished, Bytes packet) {
  if (packet.size() < kHeaderBytes + net::kLeastEnvelopeBytes) return std::nullopt;
  iphdr ip{};
  std::memcpy(&ip, packet.data(), sizeof ip);
  const auto envelope = wire::resized<net::Envelope>(packet.subspan(kHeaderBytes, net::kLeastEnvelopeBytes));
  if (ip.protocol != IPPROTO_UDP || envelope.magic != net::kMagic || envelope.piece_bytes > packet.size())
    return std::nullopt;

  const auto entry =
      unfinished.try_emplace({ip.saddr, envelope.token, envelope.lane, uint64_t{envelope.counter}}).first;
  Message& message = entry->second;
  if (envelope.piece_offset == 0) {
    message = {.from = ntohl(ip.saddr), .to = ntohl(ip.daddr), .envelope = envelope};
    message.narrowed = envelope.piece_bytes < envelope.message_bytes &&
                       packet.size() - kHeaderBytes <= net::kNarrowDatagramBytes;
  }
  const bool follows = envelope.piece_offset == message.joined;
  if (follows) {
    const Bytes piece = packet.last(envelope.piece_bytes);
    if (message.joined < kLongestHead) message.start.insert(message.start.end(), piece.begin(), piece.end());
    message.joined += piece.size();
    ++message.datagrams;
    message.bytes += packet.size();
  }
  if (follows && message.joined < envelope.message_bytes) return std::nullopt;
  auto ended = unfinished.extract(entry);
  return follows ? std::optional(std::move(ended.mapped())) : std::nullopt;
}

Census::History& Census::history_of(uint32_t host, const PageItem& item) {
  const uint64_t key = scramble(scramble(item.version) + (uint64_t{host} << 16) + item.offset);
  return histories_[key % histories_.size()][key];
}

void Census::on_sent(Bytes packet) {
  const std::optional<Message> message = join(leaving_, packet);
  if (!message) return;
  const std::string_view way = !is_donor(message->from) ? "in" : is_donor(message->to) ? "between" : "out";
  const Judgement judgement = judge(*message);
  Volume& volume = sent_[{way, judgement.purpose}];
  ++volume.messages;
  volume.datagrams += message->datagrams;
  volume.bytes += message->bytes;
  volume.pages += judgement.pages;
  if (message->narrowed) volume.narrow_datagrams += message->datagrams;
}

Census::Judgement Census::judge(const Message& message) {
  const Purpose purpose = message.envelope.purpose;
  const bool asks = is_request(purpose);
  if (!asks && !is_reply(purpose)) return {transports_own(purpose)};
  if (net::is_encrypted(purpose) || net::traffic_of(message.envelope.lane) == Traffic::control)
    return {guess(message)};

  wire::Reader reader(message.start);
  const auto* header = reader.take<wire::Header>();
  if (header == nullptr) return {"other"};
  if (header->kind == Kind::trial) return {"trials", message.joined / kPageBytes};
  if (header->kind == Kind::write)
    return asks ? judge_write(message, reader.take<PageItem>(header->count)) : Judgement{"acknowledgements"};
  if (header->kind != Kind::read) {
    const std::string_view guessed = guess(message);
    if (!is_donor(message.from) && guessed != bookkeeping(header->kind)) ++misjudged_;
    return {guessed};
  }
  const size_t pages = message.joined / kPageBytes;
  if (!asks && pages == 0) return {"reads_refused"};
  if (is_donor(message.from) && is_donor(message.to))
    return asks ? Judgement{"pulls"} : Judgement{"pages_pulled", pages};
  if (!asks) return judge_pages(message, reader.take<PageItem>(header->count));
  reader.take<wire::Read>();
  return judge_read(message, reader.take<PageItem>(header->count));
}

// Frees and lists leave by the port that sends the heartbeats. Grants and audits leave by others.
std::string_view Census::guess(const Message& message) {
  const bool asks = is_request(message.envelope.purpose);
  const std::pair port(message.from, net::port_index_of(message.envelope.lane));
  if (net::traffic_of(message.envelope.lane) == Traffic::control) {
    if (asks) beating_ports_.insert(port);
    return "heartbeats";
  }
  if (is_donor(message.from) && is_donor(message.to)) return "rescues";
  if (!asks) return "bookkeeping_replies";
  if (message.joined > sizeof(wire::Sync::wanted) && message.joined < sizeof(wire::Sync) + 128)
    return "syncs";
  return beating_ports_.contains(port) ? "frees" : "grants";
}

// A message counts as what most of its pages are.
Census::Judgement Census::judge_write(const Message& message, std::span<const PageItem> items) {
  size_t repeated = 0;
  size_t further = 0;
  for (const PageItem& item : items) {
    uint64_t& donors = history_of(message.from, item).written_to;
    if ((donors & bit_of(message.to)) != 0) {
      ++repeated;
    } else if (std::popcount(donors) >= 2) {
      ++further;
    }
    donors |= bit_of(message.to);
  }
  if (2 * repeated > items.size()) return {"repeated_writes", items.size()};
  return {2 * further > items.size() ? "further_writes" : "first_writes", items.size()};
}

Census::Judgement Census::judge_read(const Message& message, std::span<const PageItem> items) {
  size_t again = 0;
  for (const PageItem& item : items) {
    uint64_t& donors = history_of(message.from, item).asked_of;
    again += size_t{donors != 0};
    donors |= bit_of(message.to);
  }
  return {2 * again > items.size() ? "second_reads" : "reads", items.size()};
}

Census::Judgement Census::judge_pages(const Message& message, std::span<const PageItem> items) {
  const size_t pages = message.joined / kPageBytes;
  size_t spare = 0;
  for (const PageItem& item : items) {
    if (item.status != wire::Status::ok) continue;
    History& history = history_of(message.to, item);
    spare += size_t{history.asked_of == 0 || std::exchange(history.is_answered, true)};
  }
  return {2 * spare > pages ? "pages_read_again" : "pages_read", pages};
}

void Census::on_delivered(Bytes packet) {
  const std::optional<Message> message = join(arriving_, packet);
  if (!message || is_donor(message->to) || !is_reply(message->envelope.purpose) ||
      net::is_encrypted(message->envelope.purpose)) {
    return;
  }
  wire::Reader reader(message->start);
  const auto* header = reader.take<wire::Header>();
  if (header == nullptr || (header->kind != Kind::read && header->kind != Kind::write)) return;
  for (const PageItem& item : reader.take<PageItem>(header->count)) {
    if (item.status != wire::Status::ok) continue;
    History& history = history_of(message->to, item);
    if (header->kind == Kind::write) {
      const uint64_t before = std::exchange(history.stored_by, history.stored_by | bit_of(message->from));
      pages_stored_ += uint64_t{before != history.stored_by && std::popcount(before) < 2};
    } else if (std::exchange(history.asked_of, 0) != 0) {
      history.is_answered = false;
      ++(net::traffic_of(message->envelope.lane) == Traffic::urgent ? pages_fetched_urgently_
                                                                    : pages_fetched_);
    }
  }
}

nlohmann::json Census::report() const {
  nlohmann::json report{{"pages_stored", pages_stored_},
                        {"pages_fetched", pages_fetched_},
                        {"pages_fetched_urgently", pages_fetched_urgently_},
                        {"misjudged", misjudged_},
                        {"sent", nlohmann::json::object()}};
  for (const auto& [key, volume] : sent_) {
    report["sent"][std::string(key.first)][std::string(key.second)] = {
        {"messages", volume.messages},
        {"datagrams", volume.datagrams},
        {"bytes", volume.bytes},
        {"pages", volume.pages},
        {"narrow_datagrams", volume.narrow_datagrams}};
  }
  return report;
}

}  // namespace farfence::faults
