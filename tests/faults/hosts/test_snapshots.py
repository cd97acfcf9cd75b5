"""A running host's memory is saved, and runs a second time."""

from hosts.saved_machine import PATIENCE, SavedMachine, make_network
from local_cluster import wait_until
from rig import Rig


class BesideAGuest(Rig):
    def up(self, donors):
        self._ips = make_network(donors)
        super().up(donors=donors, hosts=0, donor_mib=256)
        self._stop_sampling()  # The guest is too slow for that.

    def await_health(self):
        wait_until(lambda: all("listens on" in self.logs()[donor] for donor in self.donors))

    def ip(self, node):
        return "10.0.0.2" if node == "guest" else self._ips[int(node.removeprefix("donor"))]


def test_a_second_run_stops_and_leaves_the_first_runs_pages_alone(own_network, make_cluster):
    machine = SavedMachine(make_cluster(BesideAGuest, donors=2))
    assert machine.ask("fill a") == "a"
    machine.save("clone")
    machine.run_on()
    assert machine.ask("fill b") == "b"
    machine.save("original")

    machine.go_back_to("clone")
    assert machine.ask("fill c") == "the daemon has ended", "donors took the clone's pages"
    assert "is a clone or was set back" in machine.console()
    assert machine.next_news() == "the daemon has ended"
    assert "is a copy made in use" in machine.console()

    machine.go_back_to("original")
    assert machine.ask("read") == "b"


def ahead_of_its_snapshot(rig):
    machine = SavedMachine(rig)
    machine.save("snapshot")
    machine.run_on()
    assert machine.ask("fill a") == "a"
    return machine


def test_a_second_run_stops_though_every_donor_has_restarted(own_network, make_cluster):
    rig = make_cluster(BesideAGuest, donors=2)
    machine = ahead_of_its_snapshot(rig)
    machine.switch_off()
    for donor in rig.donors:
        rig.kill(donor)
        rig.revive(donor)
    machine.go_back_to("snapshot")
    wait_until(lambda: "was set back" in machine.console() or rig.counter("host_heartbeats"), PATIENCE)
    assert not rig.counter("host_heartbeats"), "donors took the snapshot for the host"


def test_a_second_run_stops_though_its_daemon_restarts_before_it_reaches_a_donor(own_network, make_cluster):
    rig = make_cluster(BesideAGuest, donors=2)
    machine = ahead_of_its_snapshot(rig)
    rig.cut(["guest"], rig.donors)
    machine.go_back_to("snapshot")
    assert machine.ask("kill the daemon") == "the daemon has ended"
    heard = sum(donor["counters"]["host_heartbeats"] for donor in rig.status_of_all_donors()["donors"])
    rig.heal()
    wait_until(lambda: "was set back" in machine.console() or rig.counter("host_heartbeats") > heard, PATIENCE)
    assert "was set back" in machine.console(), "donors took the snapshot for the host"
