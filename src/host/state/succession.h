// Whether a daemon may start from a state, and as which host.
//
// A start with no state begins a new boot, which frees nothing. But it marks the last boot of the same home
// as ended, so none begins while a program of that one may be alive. Where that cannot be known, the daemon
// becomes another host.
#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "base/result.h"
#include "base/text.h"
#include "host/state/boot.h"

namespace farfence::host {

struct Places {
  std::filesystem::path identity_dir;  // Survives a reboot.
  std::filesystem::path state_dir;     // On tmpfs: survives the daemon, but not a reboot.
  Address listen;
  std::filesystem::path socket;
  bool checks_donors = false;  // Then only admitted donors can read its heartbeats.
};

// What a state directory holds.
struct FoundState {
  Boot boot;
  Name kernel_boot;
  SocketPath socket;
  bool has_records = false;
  bool copied_in_use = false;
  bool has_second_names = false;  // Its last daemon kept them up.
};

struct Succession {
  Boot boot;
  Key identity_key{};          // By which donors know this boot.
  Key daemon_secret{};         // The same for every daemon of this host on this kernel.
  std::string channel_prefix;  // Likewise.
  std::string channel_name;    // The same throughout a boot, and in no other.
  std::string warning;         // Why it is a new host, though identity-dir has been used before.
};

// Changes nothing. `key` is the one in identity-dir.
Result<Succession> plan_succession(const Places& places, const Key& key,
                                   const std::optional<FoundState>& state);

// Tells the next start of this one, before any donor hears of it.
Result<> note_start(const Places& places, const Boot& boot);
bool has_noted_a_start(const Places& places);
std::optional<std::filesystem::path> last_state_dir(const Places& places);

}  // namespace farfence::host
