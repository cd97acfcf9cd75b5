"""A running host's memory is saved, and runs a second time."""

import pytest

from hosts.saved_machine import SavedMachine, make_network
from local_cluster import wait_until
from rig import Rig


class BesideAGuest(Rig):
    def up(self, donors):
        self._ips = make_network(donors)
        super().up(donors=donors, hosts=0, donor_mib=256)

    def await_health(self):
        wait_until(lambda: all("listens on" in self.logs()[donor] for donor in self.donors))

    def ip(self, node):
        return self._ips[int(node.removeprefix("donor"))]


@pytest.fixture
def machine(own_network, make_cluster):
    return SavedMachine(make_cluster(BesideAGuest, donors=2))


def test_explore(machine):
    import time
    def ask(c):
        print(time.strftime("%T"), c, "->", machine.ask(c), time.strftime("%T"), flush=True)
    ask("fill a")
    machine.save("early")
    ask("fill b")
    machine.save("latest")
    machine.go_back_to("early")
    ask("fill c")
    time.sleep(5)
    print(machine.console())
    machine.go_back_to("latest")
    ask("read")
    print(machine.console())
