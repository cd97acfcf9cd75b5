// Counts a fleet's datagrams by their purpose, from outside the daemons, and with no key.
//
// Envelopes are in the clear, and so are the heads of reads, writes and trials. Those name their pages, so a
// page that is sent or asked for again is known for certain. Other messages are encrypted, and are told apart
// by their class, length and port. 0.6.1 encrypts none, so `misjudged` checks that rule against it.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <map>
#include <nlohmann/json.hpp>
#include <optional>
#include <string_view>
#include <vector>

#include "net/envelope.h"
#include "wire/pages.h"

namespace farfence::faults {

class Census {
 public:
  // Each takes an IP packet: as it leaves its sender, and if it reaches its receiver.
  void on_sent(Bytes packet);
  void on_delivered(Bytes packet);

  // Totals since the start.
  [[nodiscard]] nlohmann::json report() const;

 private:
  struct Message {
    uint32_t from = 0;
    uint32_t to = 0;
    net::Envelope envelope;
    std::vector<std::byte> start;  // Enough for any head.
    size_t joined = 0;
    uint64_t datagrams = 0;
    uint64_t bytes = 0;  // With IP's headers.
    bool narrowed = false;
  };
  using Unfinished = absl::flat_hash_map<std::tuple<uint32_t, uint64_t, uint16_t, uint64_t>, Message>;

  struct Judgement {
    std::string_view purpose;
    uint64_t pages = 0;
  };
  struct Volume {
    uint64_t messages = 0;
    uint64_t datagrams = 0;
    uint64_t bytes = 0;
    uint64_t pages = 0;
    uint64_t narrow_datagrams = 0;
  };

  // Of one version of a page. The sets have a bit for each donor.
  struct History {
    uint64_t written_to = 0;
    uint64_t stored_by = 0;
    uint64_t asked_of = 0;  // Since its host last received it.
    bool is_answered = false;
  };

  static std::optional<Message> join(Unfinished& unfinished, Bytes packet);
  History& history_of(uint32_t host, const wire::PageItem& item);
  Judgement judge(const Message& message);
  Judgement judge_write(const Message& message, std::span<const wire::PageItem> items);
  Judgement judge_read(const Message& message, std::span<const wire::PageItem> items);
  Judgement judge_pages(const Message& message, std::span<const wire::PageItem> items);
  std::string_view guess(const Message& message);

  Unfinished leaving_;
  Unfinished arriving_;
  // In many tables, so that none takes long to grow.
  std::vector<absl::flat_hash_map<uint64_t, History>> histories_{4096};
  absl::flat_hash_set<std::pair<uint32_t, uint32_t>> beating_ports_;  // By address and index.

  std::map<std::pair<std::string_view, std::string_view>, Volume> sent_;  // By way and purpose.
  // What has reached hosts for the first time. A page counts as stored for each of its first two copies.
  uint64_t pages_stored_ = 0;
  uint64_t pages_fetched_ = 0;
  uint64_t pages_fetched_urgently_ = 0;
  uint64_t misjudged_ = 0;
};

}  // namespace farfence::faults
