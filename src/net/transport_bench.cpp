// Times the transport beside bare sockets: the round trip of a one-page read, back to back and at a service's
// pace, and a stream of 15-page reads. Two spinning threads. The rivals take turns, so that drift in the
// machine's speed hits them alike.
#include <fcntl.h>
#include <netinet/tcp.h>
#include <sched.h>

#include <algorithm>
#include <cstring>
#include <functional>
#include <thread>
#include <utility>
#include <vector>

#include "base/fd.h"
#include "base/spinner.h"
#include "net/address.h"
#include "net/buffer.h"
#include "net/listener.h"
#include "net/socket_address.h"
#include "net/udp_socket.h"
#include "wire/codec.h"

namespace farfence::net {
namespace {

constexpr int kRounds = 7;
constexpr Duration kTurn = 200ms;
// The graph service misses about this often, and its p99 access is about the 70th percentile of its misses.
constexpr Duration kPause = 400us;
constexpr size_t kStreamWindow = 8;

constexpr size_t read_reply_bytes(size_t pages) {
  return sizeof(wire::Run) + sizeof(wire::Header) +
         pages * (sizeof(wire::PageItem) + sizeof(wire::SealedPage));
}

constexpr size_t kHeadBytes = read_reply_bytes(1) - sizeof(wire::SealedPage);

// As long as a one-page read. The answer is `reply_bytes` of the pattern, starting from word `id % 8`.
struct Question {
  uint64_t id = 0;
  uint64_t reply_bytes = 0;
  std::array<uint64_t, 13> padding{};

  [[nodiscard]] Bytes bytes() const { return std::as_bytes(std::span(this, 1)); }
  [[nodiscard]] Bytes answer() const {
    static const auto pattern = [] {
      auto bytes = random_value<BufferBytes>();
      const wire::Run head{kHeadBytes - sizeof(wire::Run), 1, 1};  // Wherever an answer starts.
      for (size_t word = 0; word < 8; ++word) std::memcpy(&bytes[8 * word], &head, sizeof head);
      return bytes;
    }();
    return Bytes(pattern).subspan(id % 8 * 8, reply_bytes);
  }
  static Question from(Bytes bytes) { return *reinterpret_cast<const Question*>(bytes.data()); }
};

struct Setup {
  int caller_cpu = 0;
  int server_cpu = 0;
  Ip server_ip = kLoopbackIp;
  Fd server_namespace;

  void enter_servers_namespace() const {
    FARFENCE_CHECK(!server_namespace || setns(server_namespace.get(), CLONE_NEWNET) == 0);
  }

  void on_servers_side(const std::function<void()>& work) const {
    std::jthread([&] {
      enter_servers_namespace();
      work();
    }).join();
  }
};

class Rival {
 public:
  virtual ~Rival() = default;
  virtual void ask(const Question& question) = 0;
  // Empty until the answer is there.
  virtual Bytes poll_answer(size_t size) = 0;
  virtual void serve() = 0;
};

class Transport final : public Rival {
 public:
  Transport(const Setup& setup, LinkInjection injection)
      : caller_(Caller::create({key_, random_value<Key>(), 0, make_link(injection)}).value()) {
    setup.on_servers_side(
        [&] { listener_ = Listener::create({key_, {setup.server_ip, 0}, make_link(injection)}).value(); });
    server_port_ = listener_->open_port(Traffic::urgent);
  }

  void ask(const Question& question) override {
    port_->send(listener_->address(), Traffic::urgent, question.bytes(), {});
  }

  Bytes poll_answer(size_t /*size*/) override { return port_->receive().value_or(Reply{}).message; }

  void serve() override {
    if (const auto request = server_port_->receive()) {
      path_ = request->path;
      path_.sealed_payload = true;
      reply(Question::from(request->message));
      server_spinner_.spin_for(kTurn, clock_now());
    } else if (server_port_->next_due() == kNever && server_spinner_.rehearsal_due(clock_now())) {
      path_.rehearsal = true;
      reply({0, read_reply_bytes(1)});
    }
  }

 private:
  void reply(const Question& question) {
    server_port_->reply(path_, question.answer().first(kHeadBytes), question.answer().subspan(kHeadBytes));
  }

  Key key_ = random_value<Key>();
  std::unique_ptr<Caller> caller_;
  std::unique_ptr<CallerPort> port_ = caller_->open_port().value();
  std::unique_ptr<Listener> listener_;
  std::unique_ptr<ListenerPort> server_port_;
  Spinner server_spinner_;
  ReturnPath path_;
};

// Leaves it to IP to fragment what exceeds the MTU.
class BareUdp final : public Rival {
 public:
  explicit BareUdp(const Setup& setup) {
    setup.on_servers_side([&] { server_ = UdpSocket::bind({setup.server_ip, 0}).value(); });
    const int fragment = IP_PMTUDISC_WANT;
    FARFENCE_CHECK(setsockopt(server_->fd(), IPPROTO_IP, IP_MTU_DISCOVER, &fragment, sizeof fragment) == 0);
  }

  void ask(const Question& question) override { caller_.send(server_->address(), question.bytes()); }

  Bytes poll_answer(size_t /*size*/) override {
    Address from;
    return caller_.receive(*answer_, from);
  }

  void serve() override {
    Address from;
    const Bytes question = server_->receive(*question_, from);
    if (!question.empty()) server_->send(from, Question::from(question).answer());
  }

 private:
  UdpSocket caller_ = UdpSocket::bind({}).value();
  std::optional<UdpSocket> server_;
  Buffer question_ = make_buffer();
  Buffer answer_ = make_buffer();
};

class BareTcp final : public Rival {
 public:
  explicit BareTcp(const Setup& setup) {
    Fd listener;
    setup.on_servers_side([&] { listener = Fd(socket(AF_INET, SOCK_STREAM, 0)); });
    SocketAddress name({setup.server_ip, 0});
    sockaddr* generic = name.get();
    socklen_t size = SocketAddress::kSize;
    FARFENCE_CHECK(bind(listener.get(), generic, size) == 0 && listen(listener.get(), 1) == 0);
    FARFENCE_CHECK(getsockname(listener.get(), generic, &size) == 0 &&
                   connect(caller_.fd.get(), generic, size) == 0);
    server_.fd = Fd(accept(listener.get(), nullptr, nullptr));
    for (const int on = 1; const int fd : {caller_.fd.get(), server_.fd.get()}) {
      FARFENCE_CHECK(setsockopt(fd, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on) == 0);
    }
  }

  void ask(const Question& question) override { caller_.write(question.bytes()); }
  Bytes poll_answer(size_t size) override { return caller_.read(size); }

  void serve() override {
    const Bytes question = server_.read(sizeof(Question));
    if (!question.empty()) server_.write(Question::from(question).answer());
  }

 private:
  struct End {
    void write(Bytes bytes) const {
      FARFENCE_CHECK(send(fd.get(), bytes.data(), bytes.size(), 0) == std::ssize(bytes));
    }

    Bytes read(size_t size) {
      filled += std::max<ssize_t>(0, recv(fd.get(), buffer->data() + filled, size - filled, MSG_DONTWAIT));
      return filled == size ? Bytes(buffer->data(), std::exchange(filled, 0)) : Bytes();
    }

    Fd fd;
    Buffer buffer = make_buffer();
    size_t filled = 0;
  };

  End caller_{Fd(socket(AF_INET, SOCK_STREAM, 0))};
  End server_;
};

void pin_to(int cpu) {
  cpu_set_t set{};
  CPU_SET(cpu, &set);
  FARFENCE_CHECK(sched_setaffinity(0, sizeof set, &set) == 0);
}

// Returns when the answer came, and checks it after that. Nothing is retried, so a loss ends the benchmark.
Instant await_answer(Rival& rival, const Question& question) {
  const Instant give_up_at = clock_now() + 5s;
  for (;;) {
    const Bytes answer = rival.poll_answer(question.reply_bytes);
    const Instant now = clock_now();
    FARFENCE_CHECK(now < give_up_at);
    if (answer.empty()) continue;
    FARFENCE_CHECK(answer.size() == question.reply_bytes &&
                   std::memcmp(answer.data(), question.answer().data(), answer.size()) == 0);
    return now;
  }
}

struct Figures {
  std::vector<double> median_us;
  std::vector<double> p99_us;
  std::vector<double> paced_us;
  std::vector<double> gib_per_s;
};

// In microseconds, sorted.
std::vector<double> time_round_trips(Rival& rival, Duration pause) {
  std::vector<double> times;
  for (const Instant end = clock_now() + kTurn; clock_now() < end;) {
    const Question question{times.size(), read_reply_bytes(1)};
    const Instant start = clock_now();
    rival.ask(question);
    times.push_back(to_seconds(await_answer(rival, question) - start) * 1e6);
    for (const Instant resume = clock_now() + pause; clock_now() < resume;) continue;
  }
  std::ranges::sort(times);
  return times;
}

void time_reads(Rival& rival, Figures& figures) {
  const std::vector<double> hot = time_round_trips(rival, {});
  figures.median_us.push_back(hot[hot.size() / 2]);
  figures.p99_us.push_back(hot[hot.size() * 99 / 100]);
  const std::vector<double> paced = time_round_trips(rival, kPause);
  figures.paced_us.push_back(paced[paced.size() * 70 / 100]);
}

void time_stream(Rival& rival, Figures& figures) {
  constexpr size_t kBytes = read_reply_bytes(wire::kMaxPagesPerMessage);
  const Instant start = clock_now();
  uint64_t asked = 0;
  uint64_t answered = 0;
  do {
    while (asked - answered < kStreamWindow && clock_now() - start < kTurn) rival.ask({asked++, kBytes});
    await_answer(rival, {answered++, kBytes});
  } while (answered < asked);
  const auto page_bytes = static_cast<double>(answered * wire::kMaxPagesPerMessage * kPageBytes);
  figures.gib_per_s.push_back(page_bytes / (1 << 30) / to_seconds(clock_now() - start));
}

std::string summary(std::vector<double> rounds) {
  std::ranges::sort(rounds);
  return fmt::format("{:.1f} ({:.1f}-{:.1f})", rounds[rounds.size() / 2], rounds.front(), rounds.back());
}

void compare(const Setup& setup) {
  struct Entry {
    std::string_view name;
    std::unique_ptr<Rival> rival;
    Figures figures;
  };
  std::array entries{Entry{"bare UDP", std::make_unique<BareUdp>(setup)},
                     Entry{"bare TCP", std::make_unique<BareTcp>(setup)},
                     Entry{"transport", std::make_unique<Transport>(setup, LinkInjection{})},
                     Entry{"transport, 3 us, 25 Gbit/s",
                           std::make_unique<Transport>(setup, LinkInjection{3us, 25'000'000'000})},
                     Entry{"transport, 3 us, 100 Gbit/s",
                           std::make_unique<Transport>(setup, LinkInjection{3us, 100'000'000'000})}};
  pin_to(setup.caller_cpu);
  for (int round = 0; round < kRounds; ++round) {
    for (Entry& entry : entries) {
      const std::jthread server([&](const std::stop_token& stop) {
        pin_to(setup.server_cpu);
        setup.enter_servers_namespace();
        while (!stop.stop_requested()) entry.rival->serve();
      });
      time_reads(*entry.rival, entry.figures);
      time_stream(*entry.rival, entry.figures);
    }
  }
  constexpr std::string_view kRow = "{:30}{:22}{:22}{:22}{}\n";
  fmt::print(kRow, "median (range) of rounds", "round trip p50, us", "round trip p99, us", "paced p70, us",
             "stream, GiB/s");
  for (const auto& [name, rival, figures] : entries) {
    fmt::print(kRow, name, summary(figures.median_us), summary(figures.p99_us), summary(figures.paced_us),
               summary(figures.gib_per_s));
  }
}

}  // namespace
}  // namespace farfence::net

int main(int argc, char** argv) {
  using namespace farfence;
  if (argc != 3 && argc != 5) {
    fmt::print(stderr,
               "usage: transport_bench CALLER_CPU SERVER_CPU [SERVER_IP /run/netns/SERVER_NAMESPACE]\n");
    return 2;
  }
  net::Setup setup{std::stoi(argv[1]), std::stoi(argv[2])};
  if (argc == 5) {
    setup.server_ip = net::parse_address(fmt::format("{}:0", argv[3])).value().ip;
    setup.server_namespace = Fd(open(argv[4], O_RDONLY | O_CLOEXEC));
    FARFENCE_CHECK(setup.server_namespace);
  }
  net::compare(setup);
}
