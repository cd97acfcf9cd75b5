// tunnel DEVICE SEED [bed]: carries a TUN device's packets back into it, as a slow network would.
//
// Each address has a link, with a queue each way. A line of input sets one, and is answered with "ok":
//   ADDRESS MBIT_PER_SECOND QUEUE_KIB DELAY_US LONGEST_PAUSE_US STRAY_PERCENT US_FOR_EACH_PACKET
// A link pauses for a tenth of the time, as a tunnel does that shares its machine's processors.
// Some of the packets that it sends stray: they come up to two seconds late, and half of them on time as
// well. At the end of the input it prints how many packets it carried, how many it dropped, and how many
// strayed. The line "report" is answered with a line of JSON: what each queue has done, and any census.
//
// For the test bed it takes a census, and works in rounds, since a wake-up for each packet would cost a core.
#include <arpa/inet.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <netinet/ip.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <array>
#include <cstring>
#include <iostream>
#include <map>
#include <thread>
#include <vector>

#include "base/dice.h"
#include "base/result.h"
#include "base/time.h"
#include "census.h"

namespace farfence::faults {
namespace {

enum Way : uint8_t { out, in };

struct Link {
  int64_t mbit = 100'000;
  int64_t queue_kib = 1 << 20;
  int64_t delay_us = 0;
  int64_t longest_pause_us = 0;
  double stray_percent = 0;
  int64_t packet_us = 0;

  struct Queue {
    Instant free_at{};
    Instant next_pause{};
    int64_t bytes = 0;

    // Since the start.
    uint64_t packets = 0;
    uint64_t dropped = 0;
    Duration busy{};
    Duration waited{};  // By all its packets together.

    [[nodiscard]] nlohmann::json report(Instant now) const {
      return {{"packets", packets},
              {"dropped", dropped},
              {"busy", to_seconds(busy - std::max(free_at - now, {}))},
              {"waited", to_seconds(waited)}};
    }
  };
  std::array<Queue, 2> queues;
};

struct Packet {
  std::vector<std::byte> bytes;
  Way way = out;

  [[nodiscard]] uint32_t address() const {
    iphdr header{};
    std::memcpy(&header, bytes.data(), sizeof header);
    return way == out ? header.saddr : header.daddr;
  }
};

class Tunnel {
 public:
  Tunnel(const char* name, uint64_t seed, bool is_for_bed) : dice_(seed) {
    if (is_for_bed) census_.emplace();
    ifreq request{};
    request.ifr_flags = IFF_TUN | IFF_NO_PI;
    std::strncpy(request.ifr_name, name, IFNAMSIZ - 1);
    FARFENCE_CHECK(ioctl(device_, TUNSETIFF, &request) == 0);
  }

  void run() {
    std::array<pollfd, 2> watched{{{STDIN_FILENO, POLLIN}, {device_, POLLIN}}};
    do {
      take_packets();
      pass_packets();
      if (census_) std::this_thread::sleep_for(kRound);
      const Duration wait = under_way_.empty() ? 100ms : under_way_.begin()->first - clock_now();
      const timespec timeout{0, std::clamp<Duration>(wait, {}, 100ms).count()};
      ppoll(watched.data(), watched.size(), &timeout, nullptr);
    } while (watched[0].revents == 0 || obey());
    fmt::print("{} {} {}\n", carried_, dropped_, strayed_);
  }

 private:
  bool obey() {
    std::string word;
    if (!(std::cin >> word)) return false;
    word == "report" ? report() : set_link(word);
    return true;
  }

  void report() const {
    const Instant now = clock_now();
    nlohmann::json report{{"carried", carried_}, {"carried_late", carried_late_}};
    for (const auto& [address, link] : links_) {
      report["links"][inet_ntoa({address})] = {{"out", link.queues[out].report(now)},
                                               {"in", link.queues[in].report(now)}};
    }
    if (census_) report.update(census_->report());
    std::cout << report << '\n' << std::flush;
  }

  void set_link(const std::string& address) {
    Link& link = links_[inet_addr(address.c_str())];
    std::cin >> link.mbit >> link.queue_kib >> link.delay_us >> link.longest_pause_us >> link.stray_percent >>
        link.packet_us;
    std::cout << "ok\n" << std::flush;
  }

  void take_packets() {
    std::array<std::byte, IP_MAXPACKET> buffer;
    for (int left = 64; left > 0; --left) {
      const ssize_t size = read(device_, buffer.data(), buffer.size());
      if (size < 0) return;
      if (census_) census_->on_sent(Bytes(buffer).first(size));
      enqueue({{buffer.begin(), buffer.begin() + size}}, clock_now());
    }
  }

  void enqueue(Packet packet, Instant now) {
    Link& link = links_[packet.address()];
    Link::Queue& queue = link.queues.at(packet.way);
    const int64_t size = std::ssize(packet.bytes);
    if (queue.bytes + size > (link.queue_kib << 10) + link.mbit * link.delay_us / 8) {
      ++dropped_;
      ++queue.dropped;
      return;
    }
    queue.bytes += size;
    queue.free_at = std::max(queue.free_at, now);
    if (queue.free_at >= queue.next_pause) {
      const Duration pause = 1us * dice_.below(link.longest_pause_us);
      queue.free_at += pause;
      queue.next_pause = queue.free_at + 9us * dice_.below(link.longest_pause_us);
    }
    const Duration cost = Duration(8000 * size / link.mbit) + 1us * link.packet_us;
    ++queue.packets;
    queue.busy += cost;
    queue.waited += queue.free_at - now;
    queue.free_at += cost;
    Instant due = queue.free_at + 1us * link.delay_us;
    if (packet.way == out && dice_.chance(link.stray_percent / 100)) {
      ++strayed_;
      if (dice_.chance(0.5)) {
        queue.bytes += size;
        under_way_.emplace(due, packet);
      }
      due += 1us * dice_.below(uint64_t{1} << (8 + dice_.below(14)));
    }
    under_way_.emplace(due, std::move(packet));
  }

  void pass_packets() {
    for (const Instant now = clock_now(); !under_way_.empty() && under_way_.begin()->first <= now;) {
      auto passed = under_way_.extract(under_way_.begin());
      Packet& packet = passed.mapped();
      links_[packet.address()].queues.at(packet.way).bytes -= std::ssize(packet.bytes);
      if (std::exchange(packet.way, in) == out) {
        enqueue(std::move(packet), passed.key());
      } else if (write(device_, packet.bytes.data(), packet.bytes.size()) > 0) {
        ++carried_;
        carried_late_ += uint64_t{now - passed.key() > kLate};
        if (census_) census_->on_delivered(packet.bytes);
      }
    }
  }

  static constexpr Duration kRound = 150us;
  static constexpr Duration kLate = 2ms;  // For want of a core.

  int device_ = open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC);
  Dice dice_;
  std::map<uint32_t, Link> links_;
  std::multimap<Instant, Packet> under_way_;
  std::optional<Census> census_;
  uint64_t carried_ = 0;
  uint64_t carried_late_ = 0;
  uint64_t dropped_ = 0;
  uint64_t strayed_ = 0;
};

}  // namespace
}  // namespace farfence::faults

int main(int count, char** words) {
  FARFENCE_CHECK(count == 3 || count == 4);
  farfence::faults::Tunnel(words[1], std::stoull(words[2]), count == 4).run();
}
