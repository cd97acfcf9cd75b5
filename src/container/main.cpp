// farfence-runc: an OCI runtime that prepares a container for paging, if its annotations ask for that, and
// then becomes runc. docs/containers.md is its manual.
#include <Zydis/Zydis.h>
#include <dlfcn.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include <fstream>

#include "base/durable_file.h"
#include "base/proc_files.h"
#include "base/process.h"
#include "channel/tie.h"
#include "cli/local/cluster.h"
#include "cli/terminal.h"
#include "container/edits.h"
#include "container/runc_call.h"

namespace farfence::container {
namespace {

namespace fs = std::filesystem;

fs::path path_of_zydis() {
  Dl_info library{};
  dladdr(reinterpret_cast<const void*>(&ZydisGetVersion), &library);
  return library.dli_fname;
}

// Returns only on failure.
Result<> become_runtime(std::vector<std::string> words) {
  const char* chosen = std::getenv("FARFENCE_RUNTIME");
  words.insert(words.begin(), chosen != nullptr ? chosen : "runc");
  execvp(words.front().c_str(), argv_of(words).data());
  return fail_errno("cannot run {}", words.front());
}

// Empty if it fails.
std::string ask_runtime(const std::vector<std::string>& words) {
  const Fd answer(memfd_create("answer", MFD_CLOEXEC));
  const pid_t child = fork();
  if (child == 0) {
    dup2(answer.get(), STDOUT_FILENO);
    std::ignore = become_runtime(words);
    _exit(EXIT_FAILURE);
  }
  int status = -1;
  if (child > 0) waitpid(child, &status, 0);
  return status == 0 ? text_in(fmt::format("/proc/self/fd/{}", answer.get())) : "";
}

Result<Json> read_json(const fs::path& path) {
  std::ifstream file(path);
  if (!file) return fail_errno("cannot read {}", path.string());
  Json json = Json::parse(file, nullptr, /*allow_exceptions=*/false);
  if (!json.is_object()) return fail("{} is not a JSON object", path.string());
  return json;
}

// Whoever has a run's token can join it, so only the file's owner may read that.
Result<> write_json(const fs::path& path, const Json& json) {
  return save_durably(fs::absolute(path), json.dump(2));
}

// A container gets all of that folder, since a restarted daemon makes a new socket. Links lead nowhere in
// there.
Result<> check_sockets_folder(const fs::path& socket) {
  std::error_code error;
  if (!fs::is_socket(socket, error)) return fail("there is no host daemon at {}", socket.string());
  for (const fs::directory_entry& entry : fs::directory_iterator(socket.parent_path(), error)) {
    const fs::path& path = entry.path();
    const bool is_a_daemons = path == socket || path.extension() == channel::kTiesSuffix ||
                              fs::exists(fs::path(path) += channel::kTiesSuffix);
    if (is_a_daemons || entry.is_symlink() || (entry.is_regular_file() && entry.file_size() == 0)) continue;
    return fail("a container would see {}: the host daemon's socket needs a folder of its own",
                path.string());
  }
  if (error) return fail("cannot list {}: {}", socket.parent_path().string(), error.message());
  return {};
}

Result<> prepare_container(const RuncCall& call) {
  const fs::path path = fs::path(call.option("bundle", ".")) / "config.json";
  const auto given = read_json(path);
  FARFENCE_TRY(given);
  Json config = *given;
  remove_paging(config);
  if (is_to_be_paged(config)) {
    const Machine machine{.prefix = this_program().parent_path().parent_path(),
                          .socket = fs::absolute(*cli::chosen_socket({})),
                          .zydis = path_of_zydis()};
    FARFENCE_TRY(add_paging(config, call.id, machine));
    FARFENCE_TRY(check_sockets_folder(machine.socket));
  }
  return config == *given ? Result<>() : write_json(path, config);
}

// Of a container that exists. runc will say so if it does not.
std::optional<std::string> run_of_container(const RuncCall& call) {
  std::vector<std::string> words = call.global_options;
  words.insert(words.end(), {"state", call.id});
  const Json state = Json::parse(ask_runtime(words), nullptr, /*allow_exceptions=*/false);
  if (!state.is_object()) return std::nullopt;
  return run_of(read_json(fs::path(state.at("bundle")) / "config.json").value_or(Json()));
}

// Without --process, runc takes the environment from config.json.
Result<> prepare_exec(const RuncCall& call, std::vector<std::string>& words) {
  const std::optional<std::string> run = run_of_container(call);
  if (!run) return {};
  const fs::path path = call.option("process");
  if (path.empty()) {
    const std::vector<std::string> launcher = words_to_join();
    words.insert(words.begin() + static_cast<std::ptrdiff_t>(call.after_id), launcher.begin(),
                 launcher.end());
    return {};
  }
  auto process = read_json(path);
  FARFENCE_TRY(process);
  join_run(*process, *run);
  return write_json(path, *process);
}

Result<> prepare(const RuncCall& call, std::vector<std::string>& words) try {
  if (call.id.empty()) return {};
  if (call.command == "create" || call.command == "run") return prepare_container(call);
  if (call.command == "exec") return prepare_exec(call, words);
  if (call.command == "checkpoint" && run_of_container(call))
    return fail("a checkpoint would lack the container's far memory");
  return {};
} catch (const Json::exception& error) {
  return fail("the container's configuration is malformed: {}", error.what());
}

// Engines show their users the last error in runc's log.
void report(const RuncCall& call, const std::string& cause) {
  cli::complain(cause);
  if (call.option("log").empty()) return;
  const std::string line = cli::printable("farfence: " + cause);
  std::ofstream(call.option("log"), std::ios::app)
      << (call.option("log-format") == "json" ? Json{{"level", "error"}, {"msg", line}}.dump() : line)
      << '\n';
}

}  // namespace
}  // namespace farfence::container

int main(int argc, char** argv) try {
  using namespace farfence::container;
  std::vector<std::string> words(argv + 1, argv + argc);
  const RuncCall call(words);
  report(call, prepare(call, words).and_then([&] { return become_runtime(words); }).error());
  return EXIT_FAILURE;
} catch (const std::exception& error) {
  farfence::cli::complain(error.what());
  return EXIT_FAILURE;
}
