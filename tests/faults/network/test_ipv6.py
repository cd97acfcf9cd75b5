"""Fleets on IPv6, and on both families at once."""

import contextlib
import re
import select
import socket
import urllib.request
from pathlib import Path

import pytest

from donors.test_ailing import await_named, copies_on, set_mtu
from local_cluster import FARFENCE, MiB, execute, farfence, wait_until
from rig import Rig

LEAST_MTU = 1280
GROUP = 4242


class TwoFamilies(Rig):
    """Its nodes are on IPv6, except for those in `ipv4`."""

    def up(self, ipv4=(), **options):
        self.ipv4 = ipv4
        for node in "host0", "donor0", "donor1", "donor2", "donor3":
            execute(["ip", "address", "add", self.ip(node), "dev", "lo", *([] if node in ipv4 else ["nodad"])])
        super().up(**options)

    def ip(self, node):
        _, _, role, number = Rig.ip(node).split(".")
        return f"10.0.{role}.{number}" if node in self.ipv4 else f"fd00:{role}::{number}"

    def address(self, node):
        return super().address(node) if node in self.ipv4 else f"[{self.ip(node)}]:7400"


@pytest.fixture
def make_fleet(own_network, make_cluster):
    return lambda **options: make_cluster(TwoFamilies, **options)


def drop(hook, match):
    execute(["nft", f"table inet faults {{ chain {hook} {{ type filter hook {hook} priority 0; {match} drop; }}; }}"])


def ipv6_counter(name):
    return int(re.search(rf"{name}\s+(\d+)", Path("/proc/thread-self/net/snmp6").read_text())[1])


def with_names(rig, *lines):
    """A command's prefix, under which it has this /etc/hosts."""
    names = rig.dir / "hosts"
    names.write_text("".join(f"{line}\n" for line in lines))
    return ["unshare", "--mount", "sh", "-ec", f'mount --bind {names} /etc/hosts; exec "$@"', "sh"]


def test_programs_outlive_a_donor_and_their_daemon_at_the_least_mtu(make_fleet):
    set_mtu(LEAST_MTU)
    rig = make_fleet(donors=3)
    rig.load(size=16 * MiB)
    rig.await_progress()
    assert copies_on(rig, "donor0") > 0
    rig.kill("donor0")
    rig.outlast_grace()
    rig.await_two_copies()
    rig.restart("host0")
    rig.await_progress()
    rig.verify()
    assert ipv6_counter("Ip6FragCreates") == 0 and ipv6_counter("Udp6InDatagrams") > 1000


def test_pages_pass_a_path_that_drops_all_above_the_least_mtu_without_a_word(make_fleet):
    set_mtu(1500)
    drop("input", f"meta length > {LEAST_MTU}")
    rig = make_fleet(donors=2)
    rig.recorder(roles="r", size=8 * MiB, limit=2 * MiB).do("work")
    await_named(rig, "PATH_NARROW", "host0 to donor0")
    rig.await_progress()
    rig.verify()


@pytest.mark.parametrize("family, ipv4", [("ip", ["host0", "donor0"]), ("ip6", ["donor1", "donor2"])], ids=["4", "6"])
def test_a_host_uses_donors_of_both_families_and_keeps_its_own_address(make_fleet, family, ipv4):
    set_mtu(1500)
    rig = make_fleet(donors=3, ipv4=ipv4)
    rig.load(size=32 * MiB)
    rig.await_progress()
    assert all(copies_on(rig, donor) > 0 for donor in rig.donors)
    drop("input", f"{family} saddr {rig.ip('host0')} {family} daddr {rig.ip('donor0')}")
    rig.await_problem("PATH_DOWN")
    rig.verify()


def test_status_says_which_route_a_host_lacks(make_fleet):
    rig = make_fleet(donors=2, ipv4=["host0", "donor0", "donor1"])
    drop("output", f"meta nfproto ipv6 meta skgid {GROUP}")
    rig.wrap("host0", ["setpriv", f"--regid={GROUP}", "--keep-groups"])
    rig.restart("host0")
    rig.add_donor()
    await_named(rig, "PATH_DOWN", "host0 to donor2 (which takes a route over IPv6)")


def test_a_name_gives_all_its_addresses_of_the_callers_family(make_fleet):
    rig = make_fleet(donors=2)
    with contextlib.ExitStack() as sockets:
        def seed_at(family, ip):
            seed = sockets.enter_context(socket.socket(family, socket.SOCK_DGRAM))
            seed.bind((ip, 7400))
            return seed

        own_family = [seed_at(socket.AF_INET6, rig.ip(donor)) for donor in ("donor2", "donor3")]
        other_family = seed_at(socket.AF_INET, "127.0.0.1")
        seeds = [f"{seed.getsockname()[0]} seed.test" for seed in [other_family, *own_family]]
        rig.wrap("host0", with_names(rig, *seeds, "10.9.9.9 host.test", f"{rig.ip('host0')} host.test"))
        rig.configure("host0", seeds=["seed.test:7400"], listen="host.test:7400")
        rig.restart("host0")
        rig.await_health()
        wait_until(lambda: len(select.select(own_family, [], [], 0)[0]) == 2, what="calls to both addresses")
        assert not select.select([other_family], [], [], 0)[0]


def test_a_local_cluster_and_its_exporter_listen_on_ipv6(own_network, make_cluster):
    cluster = make_cluster(listen="[::1]:7400", donors=2, cache="32M", donor_size="256M")
    cluster.restart("donor1")
    status = cluster.wait_for(lambda status: status["health"] == "ok")
    assert [node["address"] for node in status["donors"] + status["hosts"]] == [f"[::1]:{7400 + n}" for n in range(3)]
    cluster.cli("drain", "[::1]:7400", "--cancel")

    exporter = cluster.spawn([*with_names(cluster, "127.0.0.1 both.test", "::1 both.test"), FARFENCE, "metrics",
                              "--config", "/dev/null", "--key-file", cluster.dir / "cluster.key",
                              "--seeds", "[::1]:7400", "--listen", "both.test:7500"])
    for url in "http://127.0.0.1:7500/metrics", "http://[::1]:7500/metrics":
        assert url in exporter.stdout.readline()
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url, timeout=30) as response:
            assert 'farfence_host_up{host="host0"} 1' in response.read().decode()


@pytest.mark.parametrize("words, cause", [
    ("--listen=[::]:7400", "give the address by which"),
    ("--listen=[fe80::1%lo]:7400", "link-local"),
    ("--listen=fd00::1:7400", "in brackets"),
    ("--listen=[fd00::1]:7400", "cannot open a UDP socket at [fd00::1]"),
    ("--listen=127.0.0.1:7400 --seeds=[::1]:7400", "[::1]:7400 cannot be reached from 127.0.0.1:7400"),
])
def test_an_address_that_cannot_work_is_refused_with_its_cause(own_network, tmp_path, words, cause):
    farfence("keygen", tmp_path / "key")
    result = farfence("donor", "--config=/dev/null", "--check-config", "--size=64M", f"--key-file={tmp_path}/key",
                      *words.split(), check=False)
    assert result.returncode == 2 and cause in result.stderr
