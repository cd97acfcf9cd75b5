// doctor: checks a machine from the kernel up to a page's round trip.
#include <farfence.h>
#include <sys/wait.h>

#include <csignal>

#include "base/fd.h"
#include "base/units.h"
#include "cli/commands/commands.h"
#include "cli/fleet/fleet.h"
#include "cli/fleet/health.h"
#include "cli/machine.h"
#include "cli/terminal.h"
#include "host/daemon/arena/kernel_trial.h"
#include "wire/messages.h"

namespace farfence::cli {
namespace {

constexpr size_t kTestBytes = 16 << 20;
constexpr size_t kTestCacheBytes = 2 << 20;
constexpr unsigned kPagingSeconds = 20;

// A donor works without its whole size, and without huge pages, so neither is a failure.
std::string describe_stores(const Survey& survey) {
  constexpr Duration kStopForGib = 60ms;
  std::vector<std::string> lines;
  for (const Node& donor : survey.donors) {
    const uint64_t size = count_of(donor, "size_bytes");
    if (const uint64_t lent = count_of(donor, "capacity_bytes"); lent < size) {
      lines.push_back(fmt::format(
          "{} lends {} of its {}: {}", donor.name, format_size(lent), format_size(size),
          donor.status->at("taking_memory") ? "it is still taking memory"
                                            : "its tmpfs, its cgroup or its machine has no more"));
    }
    if (const uint64_t small = count_of(donor, "small_page_bytes"); small != 0) {
      lines.push_back(
          fmt::format("{} got no huge pages for {}, which adds about {} to each restart, and after {} hosts "
                      "repair it in full",
                      donor.name, format_size(small),
                      format_duration(kStopForGib * std::max<int64_t>(static_cast<int64_t>(small >> 30), 1)),
                      format_duration(wire::kLongestRestart)));
    }
  }
  return lines.empty() ? "no donor lacks memory or huge pages" : fmt::format("{}", fmt::join(lines, "; "));
}

Result<std::string> check_fleet(const Survey& survey) {
  auto problems = report_on(survey).at("problems").get<std::vector<Json>>();
  // What some program was refused says nothing of this machine. The paging check finds a lack of room.
  std::erase_if(problems, [](const Json& problem) { return problem.at("code") == "REFUSED"; });
  if (problems.empty()) {
    return fmt::format("{} donors answer, in {} failure domains", survey.donors.size(),
                       failure_domains_of(survey.donors));
  }
  std::vector<std::string> lines;
  for (const Json& problem : problems)
    lines.push_back(text_of(problem, "what") + ". " + text_of(problem, "action"));
  return fail("{}", fmt::join(lines, " Also, "));
}

Result<std::string> write_and_read_back(const std::filesystem::path& socket) {
  const farfence_options options{
      .socket_path = socket.c_str(), .name = "doctor", .limit_bytes = kTestCacheBytes};
  if (farfence_attach(&options) != FARFENCE_OK) return fail("{}", farfence_attach_failure());
  void* memory = nullptr;
  if (const farfence_error error = farfence_allocate(kTestBytes, &memory); error != FARFENCE_OK) {
    return fail("cannot allocate {}: {}; see `farfence status`", format_size(kTestBytes),
                farfence_error_message(error));
  }
  const std::span words(static_cast<volatile uint64_t*>(memory), kTestBytes / sizeof(uint64_t));
  const auto word_at = [&](size_t i) -> volatile uint64_t& {
    if (i * sizeof(uint64_t) % kTestCacheBytes == 0) alarm(kPagingSeconds);  // Slow paging is no hang.
    return words[i];
  };
  for (size_t i = 0; i < words.size(); ++i) word_at(i) = ~i;
  for (size_t i = 0; i < words.size(); ++i) {
    if (word_at(i) != ~i) return fail("a page came back wrong; stop using this host, and report it as a bug");
  }
  farfence_statistics statistics{};
  if (farfence_get_statistics(&statistics) != FARFENCE_OK || statistics.pages_read == 0) {
    return fail("no page left the cache, so the donors were not tested; is the host running with no-fence?");
  }
  return fmt::format("{} pages went to donors and came back right", statistics.pages_read);
}

// In a child, since paging without donors waits for ever.
Result<std::string> check_paging(const Settings& settings) {
  if (std::getenv("FARFENCE_RUN") != nullptr)
    return fail("inside a run the test cannot have a cache of its own; start it outside `farfence run`");
  const auto socket = chosen_socket(settings);
  FARFENCE_TRY(socket);
  std::array<int, 2> ends{};
  if (pipe(ends.data()) != 0) return fail_errno("cannot make a pipe");
  const Fd reading(ends[0]);
  Fd writing(ends[1]);
  const pid_t child = fork();
  if (child < 0) return fail_errno("cannot start a process");
  if (child == 0) {
    alarm(kPagingSeconds);
    const auto outcome = write_and_read_back(*socket);
    const std::string& text = outcome ? *outcome : outcome.error();
    _exit(write(writing.get(), text.data(), text.size()) > 0 && outcome ? 0 : kExitFailure);
  }
  writing = Fd();
  int status = 0;
  waitpid(child, &status, 0);
  if (WIFSIGNALED(status)) {
    return WTERMSIG(status) == SIGALRM
               ? fail("paging hangs; see `farfence status`")
               : fail("the test died of SIG{}; see the host daemon's log", sigabbrev_np(WTERMSIG(status)));
  }
  std::string text(PIPE_BUF, '\0');
  text.resize(std::max<ssize_t>(read(reading.get(), text.data(), text.size()), 0));
  if (status != 0) return fail("{}", text);
  return text;
}

Result<int> doctor(const Invocation& call) {
  Json checks = Json::array();
  bool passed = true;
  const auto record = [&](const char* name, const Result<std::string>& outcome) {
    const std::string& detail = outcome ? *outcome : outcome.error();
    checks.push_back({{"name", name}, {"ok", outcome.has_value()}, {"detail", detail}});
    passed &= outcome.has_value();
    if (!call.settings.flag("json"))
      say(fmt::format("{:<5} {:<12} {}", outcome ? "ok" : "FAIL", name, detail));
  };
  record("kernel", check_kernel());
  record("userfaultfd", check_userfaultfd().and_then(host::try_out_kernel).map([] {
    return std::string("this user can start a host");
  }));
  const auto survey = Fleet::open(call.settings).map([](Fleet fleet) { return fleet.survey(); });
  record("fleet", survey.and_then(check_fleet));
  if (survey) record("stores", describe_stores(*survey));
  record("paging", check_paging(call.settings));
  if (call.settings.flag("json")) print_json({{"ok", passed}, {"checks", checks}});
  return passed ? 0 : kExitFailure;
}

}  // namespace

Command doctor_command() {
  return {.name = "doctor",
          .summary = "Check this machine and its donors, and page once for real",
          .options = operator_options() + socket_options() + Options{kJsonOption},
          .run = doctor,
          .section = "host"};
}

}  // namespace farfence::cli
