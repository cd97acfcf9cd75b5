"""Networks on which a node is seen at more than one address."""

from actors import Actor
from fleets import assert_repaired, holds_within, lose, problems
from local_cluster import execute, wait_until
from network.test_bad_paths import host_ports, run
from network.test_ipv6 import TwoFamilies, drop
from rig import Rig

FORWARDED = "127.0.3.1"


class ForwardedSeed(Rig):
    """Its hosts' only seed is an address of which one port is forwarded to donor0."""

    def up(self, **options):
        execute(["nft", "table ip service { chain output { type nat hook output priority -100;",
                 f"ip daddr {FORWARDED} udp dport 7400 dnat to {self.ip('donor0')}; }}; }}"])
        drop("input", f"ip daddr {FORWARDED}")
        super().up(**options)

    def command_of(self, name, **changes):
        seeds = [self.address(donor) for donor in self.donors if name in self.hosts]
        return [f"{FORWARDED}:7400" if word in seeds else word for word in super().command_of(name, **changes)]

    def await_health(self):
        """Only until the host has heard of every donor."""
        wait_until(lambda: not self.cli("status", check=False).returncode and
                   {view["name"] for view in self.node("host0").get("donors", [])} >= set(self.donors))


def test_a_donor_that_was_met_at_a_forwarded_address_takes_repairs(own_network, make_cluster):
    rig = make_cluster(ForwardedSeed)
    job = Actor(rig, "job", "fill 32", "thread; repeat; write-any; sleep 1000", limit="4M")
    lose(rig, "donor1")
    assert_repaired(rig)
    job.do("write", "read")


def test_a_host_is_no_clone_for_reaching_a_donor_at_two_addresses(make_rig):
    """As through a container's published port. The sums of address and port are equal."""
    rig = make_rig()
    rig.recorder().do("work")
    execute(["nft", "table ip service { chain output { type nat hook output priority -100;",
             f"ip daddr {rig.ip('donor0')} udp dport 7401 dnat to {rig.address('donor1')}; }}; }}"])
    rig.configure("host0", seeds=[f"{rig.ip('donor0')}:7401"])
    rig.restart("host0")
    assert not holds_within(3, lambda: "is a clone" in rig.logs()["host0"])
    rig.await_progress()
    rig.verify()


def test_a_host_whose_flows_to_the_other_family_leave_from_two_addresses(own_network, make_cluster):
    """Rules by port stand in for a route with two next hops."""
    for uplink in 1, 2:
        run(f"ip address add 10.0.9.{uplink} dev lo",
            f"ip route add local 10.0.1.0/24 dev lo src 10.0.9.{uplink} table {uplink}")
    run("ip rule add pref 2 from 0.0.0.0/32 lookup 1", "ip rule add pref 3 lookup local", "ip rule del pref 0")
    rig = make_cluster(TwoFamilies, donors=4, ipv4=[f"donor{number}" for number in range(4)])
    for terms in {"reserve": "8M"}, {}:
        Actor(rig, "writer", "fill 32", "thread; repeat; write-any; sleep 200", limit="8M", **terms)
    for port in sorted(set(host_ports(rig)))[::2]:
        run(f"ip rule add pref 1 from 0.0.0.0/32 ipproto udp sport {port} lookup 2")
    assert not holds_within(12, lambda: {"DONOR_AILING", "PATH_DOWN", "HOST_BLOCKED"} & set(problems(rig))), \
        "healthy donors are blamed"
