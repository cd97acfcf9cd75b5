"""A name means the same however it was typed. Up to 0.6.1, nodes compared the bytes."""

import json
import subprocess
import sys

import pytest

from local_cluster import BUILD, wait_until
from record import PATIENCE
from runs import ask, next_line, restart_host, shell, terms_of
from stores.test_misplaced_pages import RIGHT, writer
from upgrades.test_rolling_upgrade import Machines

RACK = ["donor0", "donor1", "donor2"]
SPELLINGS = ["rack-7", "rack-7 ", "\u00a0Rack\u20117\r"]

ATTACHES = """
import ctypes, sys
library = ctypes.CDLL(sys.argv[1])
options = (ctypes.c_char_p * 2)(sys.argv[2].encode(), sys.argv[3].encode())
print(library.farfence_attach_sized(options, ctypes.c_size_t(ctypes.sizeof(options))), flush=True)
sys.stdin.read()
"""


def outlives_the_rack(rig, program):
    rig.restart(*RACK, empty=True)
    return ask(program, "check") == RIGHT


def is_at_risk(rig, donors):
    return json.loads(rig.cli("at-risk", donors, "--json", check=False).stdout)["processes"] != []


def test_a_rack_is_one_however_its_donors_spell_it(make_rig):
    rig = make_rig(donors=4, donor_mib=128, domains=[*SPELLINGS, "rack-8"])
    program = writer(rig, 0, "1 1")
    assert rig.status()["donors"][1]["failure_domain"] == "rack-7"
    assert not is_at_risk(rig, "RACK-7\r") and is_at_risk(rig, "Rack-7, rack-8")
    assert outlives_the_rack(rig, program)


def test_spellings_of_one_rack_do_not_pass_for_two(make_rig):
    rig = make_rig(donors=4, donor_mib=128, domains=[*SPELLINGS, "rack-8"])
    writer(rig, 0, "1 1")
    refusal = rig.cli("ok-to-stop", " Donor3\r", check=False)
    assert refusal.returncode == 1 and "fewer than two failure domains" in refusal.stdout + refusal.stderr


def test_a_new_daemon_moves_apart_what_the_last_put_in_one_rack(make_rig):
    """As after an upgrade, it finds copies on donors that the last daemon took for strangers."""
    rig = make_rig(donors=4, donor_mib=128, domains=["a", "b", "c", "rack-8"])
    program = writer(rig, 0, "1 1")
    assert is_at_risk(rig, ",".join(RACK))
    rig.pause("host0")
    for donor, spelling in zip(RACK, SPELLINGS):
        rig.kill(donor)
        rig.configure(donor, failure_domain=spelling)
        rig.revive(donor)
    restart_host(rig)
    assert not is_at_risk(rig, "rack-7")
    assert outlives_the_rack(rig, program)


def test_donors_rescue_into_another_rack(make_rig):
    rig = make_rig(donors=4, donor_mib=128, domains=[*SPELLINGS, "rack-8"])
    program = writer(rig, 0, "1 1")
    needed = rig.report_of("donor3")["committed_bytes"]
    spare = rig.add_donor(128, "rack-9")
    rig.await_health()
    rig.kill("host0", "donor3")
    rig.wait_for(lambda status: rig.entry(status, spare).get("committed_bytes", 0) >= needed * 3 / 4)
    rig.start_node("host0")
    assert ask(program, "check") == RIGHT


@pytest.mark.parametrize("earlier", ["0.6.1"], indirect=True)
@pytest.mark.parametrize("host_first", [True, False])
def test_an_upgraded_fleet_moves_its_copies_apart(own_network, make_cluster, earlier, host_first):
    rig = make_cluster(Machines, first=earlier, donors=4, donor_mib=128, domains=[*SPELLINGS, "rack-8"])
    program = writer(rig, 0, "1 1")
    for node in rig.hosts + RACK if host_first else RACK + rig.hosts:
        rig.change(node, BUILD)
    wait_until(lambda: not is_at_risk(rig, "rack-7"), PATIENCE)
    assert outlives_the_rack(rig, program)


@pytest.mark.parametrize("domain, cause", [(" \r", "a name has 1 to 64 bytes"), ("rack-7\udca0", "not UTF-8")])
def test_a_rack_whose_name_cannot_be_read_is_refused(make_rig, domain, cause):
    rig = make_rig(donors=2, donor_mib=64)
    check = subprocess.run([*map(str, rig.command_of("donor0", failure_domain=domain)), "--check-config"],
                           capture_output=True, errors="replace")
    assert check.returncode == 2 and cause in check.stderr


def test_a_run_gets_its_reservation_however_either_is_spelt(make_rig):
    rig = make_rig(donors=2, donor_mib=128, reservations=["Graph\u00a0=8M+16M@ root\r", "index=4M"])
    shell(rig, "gRAPH\r", attach="at-once")
    assert terms_of(rig, " graph") == (8, 0, "latency")
    linked = rig.spawn([sys.executable, "-c", ATTACHES, BUILD / "lib/libfarfence.so", rig.socket(), "Index\r"])
    assert next_line(linked) == "0"
    assert terms_of(rig, "index") == (4, 0, "latency")

    rig.cli("set-host", "HOST0 ", "--reserve=GRAPH=12M", "--unreserve=INDEX")
    for _ in "before a restart", "after it":
        wait_until(lambda: [terms_of(rig, name)[0] for name in ("graph", "index")] == [12, 0])
        restart_host(rig)
    rig.cli("set", "Graph ", "--limit=16M", "--host", f" {rig.address('host0')}\r")
    assert terms_of(rig, "graph")[1] == 16
