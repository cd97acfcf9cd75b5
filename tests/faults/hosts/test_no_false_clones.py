"""Nothing short of a second run makes a host take itself for a snapshot, since that would end its programs."""

import random
import shutil
import time

from local_cluster import execute, wait_until
from record import PATIENCE
from runs import restart_host
from tunnelled import TunnelledRig


def test_kills_of_every_node_among_late_and_repeated_packets(own_network, make_cluster):
    rig = make_cluster(TunnelledRig, donors=2, donor_mib=128, donor_mbit=1000)
    rig.recorder().do("work")
    nodes, dice = [*rig.donors, "host0"], random.Random(1)
    for _ in range(12):
        for node in nodes:
            rig.shape(node, stray_percent=10)
        time.sleep(dice.uniform(0, 0.6))
        assert "was set back" not in rig.logs()["host0"]
        rig.restart(*dice.choice([["host0"], ["donor0"], ["host0", "donor0"]]))
    for node in nodes:
        rig.shape(node)
    rig.verify()


def test_backups_that_are_written_over_the_state_and_the_stores_in_use(make_rig):
    rig = make_rig(donors=2, donor_mib=16)

    def await_heartbeats():
        heard = rig.counter("host_heartbeats")
        wait_until(lambda: rig.counter("host_heartbeats") > heard + 10, PATIENCE)

    files = [rig.memory / "host0.state" / "host", *map(rig.store, rig.donors)]
    backups = {file: shutil.copy(file, rig.memory / f"{file.name}.backup") for file in files}
    for is_killed_at_once in False, True:
        restart_host(rig)
        await_heartbeats()
        rig.pause("host0")
        for file, backup in backups.items():
            execute(["dd", "conv=notrunc", "bs=1M", f"if={backup}", f"of={file}"])
        (rig.dir / "host0.identity" / "last-start").unlink()  # Or the next start would be refused.
        restart_host(rig) if is_killed_at_once else rig.resume("host0")
        await_heartbeats()
    assert "was set back" not in rig.logs()["host0"]
