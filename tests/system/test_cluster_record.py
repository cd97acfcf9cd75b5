"""A local cluster's record stays true to its nodes, whatever happens to the commands that write it."""

import signal
import subprocess

from holder import Holder
from local_cluster import FARFENCE, MiB, wait_until


def donors(cluster, key="state"):
    return {donor["name"]: donor.get(key) for donor in cluster.status()["donors"]}


def test_an_interrupted_up_keeps_the_donors_that_it_has_added(make_cluster):
    cluster = make_cluster(donors=2, cache="64M")
    # The new host sends nothing for ten seconds, so `up` waits for it, with the new donors at work.
    up = cluster.spawn([FARFENCE, "up", "--dir", cluster.dir, "--donors=4", "--hosts=2",
                        "--host-option=inject-latency=10s"])
    wait_until((cluster.dir / "host1.log").exists)
    holder = Holder(cluster)
    up.send_signal(signal.SIGINT)
    assert up.wait() == 1
    assert donors(cluster) == {f"donor{index}": "up" for index in range(4)}, "the new donors are gone"
    holder.check()


def test_a_failed_up_takes_back_only_the_nodes_that_did_not_start(make_cluster):
    cluster = make_cluster(donors=2)
    cluster.kill("donor0")
    failed = cluster.cli("up", "--donors=3", "--hosts=3", "--host-option=socket=/proc/none/host.sock", check=False)
    assert failed.returncode == 1 and "did not start" in failed.stderr
    assert donors(cluster) == {f"donor{index}": "up" for index in range(3)}, "the started donors are gone"
    assert "1 host(s), 3 donor(s); started 0" in cluster.cli("up").stdout
    assert "2 host(s), 3 donor(s); started 1" in cluster.cli("up", "--hosts=2").stdout


def test_nodes_that_are_forgotten_at_once_all_stay_forgotten(make_cluster):
    cluster = make_cluster(donors=6, donor_size="64M")
    names = [f"donor{index}" for index in range(2, 6)]
    for name in names:
        cluster.kill(name)
    cluster.pause("host0")  # Each command then waits for it, between reading the record and writing it.
    forgets = [cluster.spawn([FARFENCE, "forget", "--dir", cluster.dir, "--force", name], stderr=subprocess.STDOUT)
               for name in names]
    for forget in forgets:
        assert forget.wait() == 0, f"forget gave 1: {forget.stdout.read()}"
    cluster.resume("host0")
    assert "started 0" in cluster.cli("up").stdout, "forgotten donors were started again"


def test_a_bare_up_after_down_gives_each_node_its_own_options_again(make_cluster):
    cluster = make_cluster(donors=2, donor_size="256M")
    cluster.up(donors=3, donor_size="64M")
    cluster.cli("down")
    cluster.up()
    sizes = {"donor0": 256 * MiB, "donor1": 256 * MiB, "donor2": 64 * MiB}
    assert donors(cluster, "capacity_bytes") == sizes, "this is another cluster"
