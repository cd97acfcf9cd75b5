// What the daemons of later_release.py do with its additions. They log what they see, for the tests to read.
#pragma once

#include <spdlog/spdlog.h>

#include <filesystem>
#include <fstream>
#include <map>
#include <mutex>
#include <thread>

#include "net/address.h"
#include "net/caller.h"
#include "wire/codec.h"
#include "wire/messages.h"

namespace farfence::later {

inline constexpr uint64_t kFeature = uint64_t{1} << 63;

// Logs it if it is news.
inline void note(const std::string& subject, const auto& value) {
  static std::mutex mutex;
  static std::map<std::string, std::string> known;
  const std::lock_guard lock(mutex);
  const std::string text = fmt::to_string(value);
  if (std::exchange(known[subject], text) != text) spdlog::info("later: {} = {}", subject, text);
}

inline void note_heartbeat(const wire::Header& header, wire::Reader reader) {
  if (header.kind != wire::Kind::heartbeat) return;
  if (const auto* beat = reader.take<wire::Heartbeat>())
    note(fmt::format("field of {}", beat->name.view()), beat->later);
}

// Donors that do not announce the feature get the message too, to show that they answer it plainly.
inline std::jthread keep_asking(net::Caller& caller, const std::vector<Address>& donors) {
  return std::jthread([&caller, donors](const std::stop_token& stop) {
    const auto port = caller.open_port().value();
    for (; !stop.stop_requested(); std::this_thread::sleep_for(50ms)) {
      while (const auto reply = port->receive()) {
        const wire::Status status = wire::header_of(reply->message).status;
        note(fmt::format("answer of {}", reply->from), status == wire::Status::ok             ? "ok"
                                                       : status == wire::Status::unknown_kind ? "unknown"
                                                                                              : "other");
      }
      for (const Address donor : donors) {
        const auto announcement = caller.announcement_of(donor);
        if (!announcement) continue;
        note(fmt::format("feature of {}", donor), (announcement->shared_features() & kFeature) != 0);
        port->send(donor, Traffic::urgent,
                   wire::Writer().put(wire::Header{.kind = wire::Kind::later}).bytes(), {});
      }
    }
  });
}

inline void count_in_file(const std::filesystem::path& path, const std::string& subject) {
  std::ofstream(path, std::ios::app) << '.';
  note(subject, std::filesystem::file_size(path));
}

}  // namespace farfence::later
