"""No command calls a step safe over a node that did not answer, or over a copy that may lack its pages."""

import json
import signal

import pytest

import store
from local_cluster import wait_until
from record import PATIENCE
from repair.test_room_for_repair import await_down
from runs import ask
from stores.test_misplaced_pages import RIGHT, writer


def hide_from_commands(rig, node):
    """The other nodes still reach it."""
    rig._filter([f"ip saddr 127.0.0.1 ip daddr {rig.ip(node)} drop;"])


def refusal(rig, *command):
    result = rig.cli(*command, check=False)
    assert result.returncode == 1, f"{command[0]} said yes: {result.stdout}"
    return result.stdout + result.stderr


def holders(rig):
    return [donor for donor in rig.donors if store.holdings(rig.store(donor))["copies"]]


@pytest.mark.parametrize("command", ["at-risk a", "ok-to-stop donor0", "ok-to-stop donor3", "drain donor3 --no-wait",
                                     "resize donor3 32M --no-wait", "forget donor0 --force"])
def test_a_donor_that_only_the_command_misses_is_unknown(make_rig, command):
    rig = make_rig(donors=6, donor_mib=64, domains="aabbcc", unbacked=True)
    hide_from_commands(rig, "donor0")
    assert "donor0" in refusal(rig, *command.split())


def test_no_repair_is_promised_between_donors_that_cannot_reach_each_other(make_rig):
    rig = make_rig(donors=3)
    writer(rig, 0, "1 1")
    rig.cut(["donor2"], ["donor0", "donor1"])
    status = rig.wait_for(lambda status: "donor2 to donor1" in str(status["problems"]))
    assert status["repairable_loss"] == "nothing"
    assert "donor2 to donor1" in refusal(rig, "ok-to-stop", "donor0")
    rig.heal()
    wait_until(lambda: rig.cli("ok-to-stop", "donor0", check=False).returncode == 0, PATIENCE)


@pytest.mark.parametrize("calls", ["", "ct state new"], ids=["all", "its own"])
def test_nor_with_a_new_donor_whose_calls_are_dropped(make_rig, calls):
    rig = make_rig(donors=2)
    writer(rig, 0, "1 1")
    rig._filter([f"{rig._between(['donor2'], ['donor0', 'donor1'])} {calls} drop;"])
    rig.add_donor(512)
    rig.restart("host0")  # It is now a seed.
    wait_until(lambda: len(rig.node("host0").get("donors", [])) == 3, PATIENCE)
    rig.await_two_copies()
    assert "donor2 to donor1" in refusal(rig, "ok-to-stop", "donor0")


def test_a_donor_that_no_host_hears_may_be_stopped_and_forgotten(rig):
    program = writer(rig, 0, "1 1")
    rig.kill("donor0")
    for command in "at-risk", "ok-to-stop", "forget":
        wait_until(lambda: rig.cli(command, "donor0", check=False).returncode == 0, PATIENCE, what=command)
    assert ask(program, "check") == RIGHT


def test_no_drain_begins_while_a_host_with_three_copies_is_silent(make_rig):
    rig = make_rig(donors=3)
    rig.recorder(copies=3)
    rig.kill("host0", signal_number=signal.SIGTERM)
    assert "host0" in refusal(rig, "drain", "donor0", "--no-wait")
    assert not store.holdings(rig.store("donor0"))["draining"]


def test_an_empty_copy_saves_no_run(make_rig):
    rig = make_rig(donors=2)
    writer(rig, 0, "1 1")
    rig.add_donor()
    rig.add_donor()
    rig.await_health()
    rig.kill("donor0", "donor1")
    rig.restart("host0")
    await_down(rig, "donor0")
    extents = store.holdings(rig.store("donor0"))["copies"].total()
    wait_until(lambda: store.holdings(rig.store("donor2"))["copies"].total() >= extents, PATIENCE)
    wait_until(lambda: json.loads(refusal(rig, "at-risk", "donor0,donor1", "--json"))["processes"], PATIENCE)


def test_a_page_that_its_donor_has_dropped_counts_in_no_later_status(make_rig):
    """A host's routine heartbeats are seconds apart, and a fleet so large is only sampled for `top`."""
    rig = make_rig(donors=16, donor_mib=64, unbacked=True)
    rig._stop_sampling()
    writer(rig, 0, "1 1", "check")
    path = rig.store(holders(rig)[0])
    for attempt in range(3):
        rig.await_health()
        label, page = store.slots(path, 1)[2000 + attempt]
        with open(path, "rb", buffering=0) as file:
            def is_dropped():
                file.seek(label)
                return not any(file.read(8))

            rubbish = store.overwrite(path, [page])
            wait_until(lambda: is_dropped() or store.is_mended(path, rubbish), what="the scrub to find it")
            assert rig.status()["single_copy_bytes"] != 0 or not is_dropped()


def test_a_restarted_donors_copies_count_only_once_they_are_checked(make_rig):
    """Its link is slow, so the many questions of the check outlast a status."""
    rig = make_rig(donors=2, unbacked=True)
    rig._stop_sampling()
    rig.clean_recorder(size=128 << 20)
    rig.kill("donor0", signal_number=signal.SIGTERM)
    torn = store.overwrite(rig.store("donor0"), [store.slots(rig.store("donor0"), 1)[-500][1]])
    rig.configure("donor0", inject_latency="10ms")
    rig.revive("donor0")

    def is_called_safe():
        status = rig.status()
        assert not status["unchecked_bytes"] or status["health"] != "ok"
        return status["single_copy_bytes"] == 0

    wait_until(is_called_safe, PATIENCE)
    assert store.is_mended(rig.store("donor0"), torn)
