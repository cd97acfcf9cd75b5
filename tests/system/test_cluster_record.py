"""A local cluster's record stays true to its nodes, whatever happens to the commands that write it."""

import os
import shutil
import signal
import subprocess
import tempfile

import pytest

from holder import Holder
from local_cluster import FARFENCE, MiB, execute, farfence, wait_until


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


@pytest.mark.parametrize("nodes_run", [True, False])
def test_a_copy_of_the_directory_has_no_power_over_the_cluster(cluster, tmp_path, nodes_run):
    holder = Holder(cluster)
    for node in [] if nodes_run else ["host0", "donor0", "donor1", "donor2"]:
        cluster.kill(node)
    (tmp_path / "copy").mkdir()
    execute(["cp", "-a", *cluster.dir.glob("cluster.*"), tmp_path / "copy"])
    for command in "down", "up":
        assert "is a copy of" in farfence(command, "--dir", tmp_path / "copy", check=False).stderr
    cluster.up()
    holder.check()


@pytest.mark.parametrize("by_copying", [False, True])
def test_a_directory_that_was_moved_keeps_it(cluster, by_copying):
    old, cluster.dir = cluster.dir, cluster.dir.with_suffix(".moved")
    if by_copying:
        cluster.dir.mkdir()
        for file in old.glob("cluster.*"):
            shutil.move(file, cluster.dir)
    else:
        old.rename(cluster.dir)
    assert "stopped 4" in cluster.cli("down").stdout
    shutil.rmtree(old, ignore_errors=True)


def test_up_takes_no_other_clusters_answers_for_its_own(cluster, tmp_path):
    for key in "cluster.key", "admission.key":
        shutil.copy(cluster.dir / key, tmp_path)
    status = cluster.status()
    first = min(node["address"] for node in status["donors"] + status["hosts"])
    result = farfence("up", "--dir", tmp_path, "--listen", first, "--unbacked", check=False)
    farfence("down", "--dir", tmp_path, check=False)
    assert result.returncode == 1 and "in use" in result.stderr


def test_a_failed_up_removes_the_store_that_it_made_elsewhere(tmp_path):
    with tempfile.TemporaryDirectory(dir="/dev/shm") as memory:
        result = farfence("up", "--dir", tmp_path, "--unbacked", f"--donor-option=store={memory}/store", check=False)
        assert result.returncode == 1 and "did not start" in result.stderr
        assert not os.listdir(memory)
