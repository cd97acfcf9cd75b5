"""Donors restart with their stores, at other addresses."""

import signal
import time

from fleets import holds_within
from local_cluster import wait_until
from record import PATIENCE
from rig import Rig

FOUND_WITHIN = 15


def restart_elsewhere(rig, shift):
    """Each gets the address that the donor so many places after it would have had."""
    rig._stop_sampling()
    rig.kill(*rig.donors)
    rig.ip = lambda node: Rig.ip(f"donor{rig.donors.index(node) + shift}" if node in rig.donors else node)
    for donor in rig.donors:
        rig.revive(donor)


def await_reads(rig, recorder):
    before = recorder.do("work").progress()
    wait_until(lambda: (recorder.progress() > before + 1000).all(), FOUND_WITHIN, what="the host to find its donors")
    rig.await_health()
    rig.verify()


def test_a_host_follows_donors_that_take_each_others_addresses(make_rig):
    rig = make_rig(donors=2)
    recorder = rig.clean_recorder(roles="r")
    rig.pause("host0")
    restart_elsewhere(rig, 1)
    time.sleep(2)  # Both heartbeats are then due, so one is answered before the other is missed.
    rig.resume("host0")
    await_reads(rig, recorder)


def test_a_host_follows_the_names_of_its_seeds(make_rig):
    rig = make_rig(donors=3)
    names = rig.dir / "hosts"
    names.write_text(f"{rig.ip('donor0')} seed.test\n")
    rig.wrap("host0", ["unshare", "--mount", "sh", "-ec", f'mount --bind {names} /etc/hosts; exec "$@"', "sh"])
    rig.configure("host0", seeds=["seed.test:7400"])
    rig.restart("host0")
    rig.await_health()
    recorder = rig.clean_recorder(roles="r")
    restart_elsewhere(rig, 10)
    with open(names, "r+") as file:  # It is never empty, so no query goes to a name server.
        print(rig.ip("donor0"), "seed.test", file=file)
    await_reads(rig, recorder)


def test_a_host_finds_donors_that_return_to_its_seeds(make_rig):
    rig = make_rig(donors=3)
    recorder = rig.clean_recorder(roles="r")
    rig._stop_sampling()
    moved = set()
    rig.ip = lambda node: Rig.ip(f"donor{rig.donors.index(node) + 10}" if node in moved else node)
    for donor in rig.donors:
        old, sightings = rig.address(donor), rig.logs()["host0"].count(f"{donor} is up")
        rig.kill(donor, signal_number=signal.SIGTERM)
        moved.add(donor)
        rig.revive(donor)
        wait_until(lambda: rig.logs()["host0"].count(f"{donor} is up") > sightings, PATIENCE)
        wait_until(lambda: rig.cli("forget", old, "--force", check=False).returncode == 0, PATIENCE)
    rig.await_health()
    restart_elsewhere(rig, 0)
    await_reads(rig, recorder)


def test_a_donor_at_a_new_address_is_one_donor(rig):
    rig._stop_sampling()
    wait_until(lambda: all(rig.members_on_disk(donor) == set(rig.others(donor)) for donor in rig.donors))
    rig.kill("donor3", signal_number=signal.SIGTERM)
    rig.configure("donor3", listen="127.0.1.99:7400")
    rig.revive("donor3")
    rig.wait_for(lambda status: status["health"] == "ok" and len(status["donors"]) == 4)
    wait_until(lambda: rig.cli("ok-to-stop", "donor3", check=False).returncode == 0, PATIENCE)


def test_it_still_is_after_its_next_reboot(rig):
    test_a_donor_at_a_new_address_is_one_donor(rig)
    rig.restart("donor3", empty=True)
    rig.wait_for(lambda status: [donor["state"] for donor in status["donors"]].count("up") == 4)
    assert not holds_within(5, lambda: len(rig.status()["donors"]) > 4), "its old address is back"


def test_each_donor_whose_address_was_taken_is_shown(rig):
    rig.kill("donor2", "donor3")
    for donor in "donor2", "donor3":
        rig._options[donor]["name"] = f"new-{donor}"
        rig.start_node(donor, empty=True)

    def await_displaced(names):
        rig.wait_for(lambda status: names == [donor["name"] for donor in status["donors"]
                                              if donor["address"].endswith(":0")])

    await_displaced(["donor2", "donor3"])
    rig.cli("forget", "donor3", "--force")
    await_displaced(["donor2"])
