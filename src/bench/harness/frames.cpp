#include "bench/harness/frames.h"

#include <linux/ethtool.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <sched.h>

#include <nlohmann/json.hpp>

#include "base/scheduling.h"
#include "bench/harness/process.h"
#include "bench/must.h"

namespace farfence::bench {
namespace {

// Only what has come through the pair is looked up as local. A queue for each CPU keeps flows apart.
constexpr const char* kSetUp = R"(
ip link set lo up
ip link add sender $1 type veth peer name receiver address 2:0:0:0:0:2 $1
ip link set sender up gso_max_segs 1
ip link set receiver up
for device in sender receiver all; do
  for setting in route_localnet=1 accept_local=1 rp_filter=0; do
    echo ${setting#*=} > /proc/sys/net/ipv4/conf/$device/${setting%=*}
  done
done
ip neighbour add 192.0.2.1 lladdr 2:0:0:0:0:2 dev sender
ip route add 127.0.0.0/8 via 192.0.2.1 dev sender onlink src 127.0.0.1
ip rule add priority 1 iif receiver lookup local
ip rule delete priority 0
)";

void set_feature(std::string_view device, ethtool_value feature) {
  ifreq request{};
  device.copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_data = reinterpret_cast<char*>(&feature);
  const Fd any(must(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0), "open a socket"));
  must(ioctl(any.get(), SIOCETHTOOL, &request), "set a veth's offloads");
}

}  // namespace

void use_real_frames(unsigned mtu) {
  must(unshare(CLONE_NEWNET), "make a network namespace for --mtu");
  output_of({"sh", "-ec", kSetUp, "sh",
             fmt::format("mtu {0} numtxqueues {1} numrxqueues {1}", mtu, usable_cores())});
  set_feature("sender", {ETHTOOL_STSO, 0});  // Otherwise veth passes GRO by.
  set_feature("receiver", {ETHTOOL_SGRO, 1});
}

std::string describe_frames() {
  const auto links =
      nlohmann::json::parse(output_of({"ip", "-json", "-statistics", "link", "show", "sender"}));
  const nlohmann::json& sent = links.at(0).at("stats64").at("tx");
  const uint64_t frames = sent.at("packets");
  return fmt::format("{} frames of {} bytes on average were sent, and {} dropped", frames,
                     sent.at("bytes").get<uint64_t>() / std::max<uint64_t>(frames, 1),
                     sent.at("dropped").dump());
}

}  // namespace farfence::bench
