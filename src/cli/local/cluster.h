// A cluster on one machine, as `farfence up` records it in its directory.
//
//   DIR/cluster.json, cluster.key, admission.key, NAME.log and NAME.identity outlast a reboot.
//   DIR/run -> /dev/shm/farfence-XXXXXX has sockets, locks, page tables, stores and the operator's key.
#pragma once

#include <filesystem>
#include <map>
#include <optional>

#include "base/fd.h"
#include "cli/local/lock_file.h"
#include "cli/settings/settings.h"

namespace farfence::cli {

struct LocalNode {
  std::string name;
  std::string role;  // The daemon's subcommand.
  Address address;
  std::vector<std::string> flags;  // Its settings, apart from its place in the cluster.
  bool forgotten = false;          // It keeps its name and address, and is never started again.

  [[nodiscard]] bool is_host() const { return role == "host"; }
};

struct LocalCluster {
  std::filesystem::path dir;
  std::filesystem::path runtime_dir;                         // Empty once the cluster is down.
  std::map<std::string, std::vector<std::string>> settings;  // Of `up`, as written.
  std::vector<LocalNode> nodes;
  bool made_key = false;  // Any other key in the directory is the user's.
  bool made_admission_key = false;

  // Whoever writes the record holds this from before reading it. It keeps the others out while it lasts.
  // Only the cluster's owner gets it, and not in a copy of the directory, since the record names processes to
  // start and files to remove.
  static Result<std::unique_ptr<LockFile>> take_charge(const std::filesystem::path& dir);
  static bool exists(const std::filesystem::path& dir);
  static Result<LocalCluster> load(const std::filesystem::path& dir);
  static Result<LocalCluster> load_running(const std::filesystem::path& dir);
  [[nodiscard]] Result<> save() const;

  // Makes the runtime directory and the keys, unless they are there.
  Result<> prepare();
  // Removes what prepare made and the nodes kept. Logs, settings and the list of nodes stay. No node
  // may be running.
  void dismantle();
  // Removes a stopped node's store or state, wherever its options put it, unless another daemon has it.
  void discard_pages(const LocalNode& node) const;

  [[nodiscard]] bool is_down() const { return runtime_dir.empty(); }
  [[nodiscard]] Ip ip() const { return nodes.at(0).address.ip; }  // Of every node.
  LocalNode* node_at(Address address);                            // Null if there is none.
  // The daemon's arguments.
  [[nodiscard]] std::vector<std::string> command_line(const LocalNode& node) const;
  [[nodiscard]] std::filesystem::path store_of(const LocalNode& node) const;  // Empty for a host.
  [[nodiscard]] std::optional<pid_t> pid_of(const LocalNode& node) const;

  [[nodiscard]] std::filesystem::path record_path() const { return dir / "cluster.json"; }
  [[nodiscard]] std::filesystem::path key_path() const { return dir / "cluster.key"; }
  [[nodiscard]] std::filesystem::path operator_key_path() const { return runtime_dir / "operator.key"; }
  [[nodiscard]] std::filesystem::path operators_path() const { return runtime_dir / "operators"; }
  [[nodiscard]] std::filesystem::path log_path(const LocalNode& node) const {
    return dir / (node.name + ".log");
  }
  [[nodiscard]] std::filesystem::path runtime_path(const LocalNode& node, const char* extension) const {
    return runtime_dir / (node.name + extension);
  }
};

// --host and --socket, which with --dir choose the host daemon that a program attaches to.
Options socket_options();
Result<std::filesystem::path> chosen_socket(const Settings& settings);

}  // namespace farfence::cli
