#include "host/daemon/processes/sockets.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <sys/xattr.h>

#include <array>
#include <filesystem>
#include <fstream>
#include <set>

namespace farfence::host {
namespace {

namespace fs = std::filesystem;

// A table of sockets in /proc/PID/net.
struct Table {
  const char* name;
  std::string_view listening;  // In the fourth column.
  size_t inode_column;
  bool lists_listeners_first;
};
constexpr std::array kTables{Table{"tcp", "0A", 9, true}, Table{"tcp6", "0A", 9, true},
                             Table{"unix", "00010000", 6, false}};

bool lists_a_listener(const fs::path& process, const Table& table, const std::set<std::string>& sockets) {
  std::ifstream rows(process / "net" / table.name);
  std::string row;
  for (std::getline(rows, row); std::getline(rows, row);) {
    const std::vector<std::string> words = absl::StrSplit(row, ' ', absl::SkipEmpty());
    if (words.size() > table.inode_column && words[3] == table.listening) {
      if (sockets.contains(fmt::format("socket:[{}]", words[table.inode_column]))) return true;
    } else if (table.lists_listeners_first) {
      break;
    }
  }
  return false;
}

bool is_of_the_network(const fs::path& socket) {
  std::array<char, 32> name{};
  getxattr(socket.c_str(), "system.sockprotoname", name.data(), name.size() - 1);
  const std::string_view protocol = name.data();
  return !protocol.starts_with("UNIX") && protocol != "NETLINK";
}

}  // namespace

Reach reach_of(int pid) {
  const fs::path process = fmt::format("/proc/{}", pid);
  std::set<std::string> sockets;
  bool is_connected = false;
  std::error_code unlisted;
  for (fs::directory_iterator file(process / "fd", unlisted), end; file != end; file.increment(unlisted)) {
    std::error_code closed;
    const std::string name = fs::read_symlink(*file, closed);
    if (!name.starts_with("socket:")) continue;
    sockets.insert(name);
    is_connected = is_connected || is_of_the_network(*file);
  }
  const auto shows_it = [&](const Table& table) { return lists_a_listener(process, table, sockets); };
  if (!sockets.empty() && std::ranges::any_of(kTables, shows_it)) return Reach::listening;
  return is_connected || unlisted ? Reach::connected : Reach::none;
}

}  // namespace farfence::host
