#include "host/daemon/door/handshake.h"

#include <absl/strings/ascii.h>
#include <sys/mman.h>

#include "base/release.h"

namespace farfence::host {
namespace {

using channel::Refusal;

constexpr uint64_t kEndOfAddresses = uint64_t{1} << 47;

Refused blame_host(const std::string& reason) { return {Refusal::host, reason}; }
Refused blame_client(const std::string& reason) { return {Refusal::invalid, reason}; }

tl::unexpected<Refused> invalid(const std::string& reason) { return tl::unexpected(blame_client(reason)); }

tl::unexpected<Refused> unknown(const std::string& reason) {
  return tl::unexpected(Refused{Refusal::unknown, reason});
}

Result<Fd> file_of(std::span<const ResidentRun> runs) {
  std::vector<PageRange> ranges(runs.size());
  std::ranges::transform(runs, ranges.begin(), &ResidentRun::pages);
  const auto bytes = std::as_bytes(std::span(ranges));
  Fd file(memfd_create("farfence-dirty-pages", MFD_CLOEXEC));
  if (!file || write(file.get(), bytes.data(), bytes.size()) != std::ssize(bytes))
    return fail_errno("cannot list a child's pages");
  return file;
}

void note_library(channel::Ends& ends, const channel::Hello& hello) {
  ends.librarys_release = hello.release;
  ends.library = hello.features;
}

channel::Standing standing_of(const Run& run) {
  const CacheRun::Holding holding = run.cache->holding();
  return {.is_service = run.terms.latency_class ? 1U : 0U,
          .reserved_frames = static_cast<uint32_t>(holding.standing ? holding.promised : 0)};
}

}  // namespace

Handshake::Handshake(Connection connection, const Parts& host, int device)
    : connection_(std::move(connection)), host_(host), device_(device) {}

Handshake::~Handshake() {
  if (watched_) host_.waits.end_handshake(*watched_);
}

bool Handshake::step() {
  const Outcome outcome =
      std::visit([this](auto caller) { return proceed(std::move(caller)); }, std::exchange(greeted_, {}));
  if (!std::holds_alternative<std::monostate>(greeted_)) return true;
  conclude(outcome);
  return false;
}

Handshake::Outcome Handshake::proceed(std::monostate /*before_greeting*/) {
  channel::Hello hello;
  std::vector<Fd> unwanted;
  const bool whole = connection_.receive(hello, unwanted);
  if (hello.version != channel::kProtocolVersion) {
    return invalid(fmt::format("the library speaks protocol {}, but the host daemon speaks {}", hello.version,
                               channel::kProtocolVersion));
  }
  if (!whole) return invalid("malformed greeting");
  switch (hello.purpose) {
    case channel::Purpose::open_run:
    case channel::Purpose::attach:
      return admit(hello);
    case channel::Purpose::adopt:
      return adopt(hello);
    case channel::Purpose::inherit:
      return inherit(hello.ticket);
    case channel::Purpose::refused_exec:
      note_refused_exec(hello);
      return {};
  }
  return unknown(fmt::format("it is of release {}, which does not know that request", kRelease));
}

Handshake::Outcome Handshake::admit(const channel::Hello& hello) {
  if ((hello.spec.needs & ~channel::kFeatures) != 0)
    return unknown(fmt::format("it is of release {}, and the run's terms need a later one", kRelease));
  // A small process that has grown may be older than this daemon, and it is too late to refuse that one.
  const bool is_running = hello.purpose == channel::Purpose::attach && hello.spec.attaches_late != 0;
  if (((hello.spec.needs | (is_running ? 0 : channel::kLeastFeatures)) & ~hello.features) != 0) {
    return invalid(fmt::format(
        "the library is of release {}, and the run's terms need a later one; install release {} where the "
        "program runs, or link the program with it",
        hello.release.view(), kRelease));
  }
  watched_ = host_.waits.begin_handshake({hello.spec.name, connection_.pid(), clock_now()});
  auto run = host_.room_line.join(hello, connection_.pid(), clock_now(), [&] {
    return host_.admission.join(hello, connection_.user(), connection_.pid());
  });
  FARFENCE_TRY(run);
  host_.cgroups.take_in({connection_.pid(), cache_of(*run)});
  standing_ = standing_of(**run);
  if (hello.purpose == channel::Purpose::open_run) return {};
  auto link = host_.processes.new_link().map_error(blame_host);
  FARFENCE_TRY(link);
  note_library(link->channel().ends, hello);
  connection_.answer({.standing = standing_}, {device_, link->memory.get(), link->doorbell.get()});
  greeted_ = Newcomer{std::move(*run), std::move(*link)};
  return {};
}

Handshake::Outcome Handshake::adopt(const channel::Hello& hello) {
  Child child = host_.processes.claim_child(hello.ticket);
  if (!child) return invalid("this daemon did not see that fork");
  const auto& origin = child->origin();
  host_.cgroups.take_in({connection_.pid(), cache_of(origin.run)});
  note_library(origin.link.channel().ends, hello);
  std::vector descriptors{device_, origin.link.memory.get(), origin.link.doorbell.get()};
  const StripeSet stripes = origin.arena->stripes();
  channel::for_each_stripe(stripes, [&](Stripe stripe) { descriptors.push_back(origin.arena->fd(stripe)); });
  connection_.answer({.stripes = stripes}, descriptors);
  greeted_ = std::move(child);
  return {};
}

Handshake::Outcome Handshake::inherit(uint64_t ticket) {
  auto heir = host_.processes.find_heir(ticket);
  if (!heir) return invalid("this daemon has no such snapshot");
  const auto dirty_pages = file_of(heir->birth.inheritance.resident).map_error(blame_host);
  FARFENCE_TRY(dirty_pages);
  connection_.answer({}, {device_, dirty_pages->get()});
  greeted_ = std::move(heir);
  return {};
}

Handshake::Outcome Handshake::proceed(Inheritor heir) {
  channel::Ready ready;
  std::vector<Fd> offered;
  Userfault& arena = *heir->birth.arena;
  if (!connection_.receive(ready, offered) || ready.stripe >= channel::kStripes ||
      (offered.empty() && !arena.has(0)))
    return invalid("the handshake broke off");
  if (offered.empty()) {
    host_.processes.welcome(*heir);
    return {};
  }
  const auto stripe = static_cast<Stripe>(ready.stripe);
  if (!arena.has(stripe)) {
    FARFENCE_TRY(check_userfaultfd(offered[0].get()).map_error(blame_client));
    FARFENCE_TRY(Userfault::enable(offered[0].get(), /*report_removals=*/false).map_error(blame_host));
    arena.add(stripe, std::move(offered[0]));
  }
  connection_.answer({}, {arena.fd(stripe)});
  greeted_ = std::move(heir);
  return {};
}

void Handshake::note_refused_exec(const channel::Hello& hello) {
  std::string reason(hello.reason.view());
  std::ranges::replace_if(reason, absl::ascii_iscntrl, '?');  // Any user can send it, and it goes to the log.
  host_.refusals.note(hello.spec.name.view(), Refusal::exec, reason, clock_now());
}

Handshake::Outcome Handshake::proceed(Newcomer newcomer) {
  auto client = receive_readiness().map_error(blame_client);
  FARFENCE_TRY(client);
  const bool is_alone = client->ready.is_alone != 0;
  newcomer.link.channel().removals.reported = is_alone;
  FARFENCE_TRY(Userfault::enable(client->userfaultfd.get(), is_alone).map_error(blame_host));
  return host_.processes
      .start_new(std::move(newcomer.run), std::move(client->userfaultfd), std::move(newcomer.link),
                 client->ready.arena_address, connection_.pid())
      .and_then([&](const auto& process) {
        return host_.processes.enrol(process, connection_.pid(), std::move(client->evictor), client->ready);
      })
      .map_error(blame_host);
}

Handshake::Outcome Handshake::proceed(const Child& child) {
  auto client = receive_readiness().map_error(blame_client);
  FARFENCE_TRY(client);
  return host_.processes.enrol(child, connection_.pid(), std::move(client->evictor), client->ready)
      .map_error(blame_host);
}

Result<Handshake::Readiness> Handshake::receive_readiness() const {
  channel::Ready ready;
  std::vector<Fd> descriptors;
  if (!connection_.receive(ready, descriptors) || descriptors.size() != 2)
    return fail("the handshake broke off");
  if (ready.arena_address % kPageBytes != 0) return fail("the arena does not start on a page");
  if (ready.arena_address >= kEndOfAddresses - kArenaBytes)
    return fail("the arena lies beyond the address space");
  FARFENCE_TRY(check_userfaultfd(descriptors[0].get()));
  return Task::thread_of(connection_.pid(), std::move(descriptors[1])).map([&](Task&& evictor) {
    return Readiness{ready, std::move(descriptors[0]), std::move(evictor)};
  });
}

void Handshake::conclude(const Outcome& outcome) {
  if (watched_) {
    if (!outcome && outcome.error().refusal != Refusal::invalid &&
        outcome.error().refusal != Refusal::in_line) {
      host_.refusals.note((*watched_)->run.view(), outcome.error().refusal, outcome.error().reason,
                          clock_now());
    }
    host_.waits.end_handshake(*watched_);
    watched_.reset();
  }
  if (outcome) {
    const Fd ballast(memfd_create("farfence-ballast", MFD_CLOEXEC));  // See client/evictor/ballast.h.
    connection_.answer({.standing = standing_}, ballast ? std::vector{ballast.get()} : std::vector<int>());
  } else {
    connection_.refuse(outcome.error().refusal, outcome.error().reason);
  }
  host_.processes.premake();
}

}  // namespace farfence::host
