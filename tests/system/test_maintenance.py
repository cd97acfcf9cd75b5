"""`drain`, `ok-to-stop` and `forget`, and adding donors, with programs running."""

import json
import shutil
import signal

import pytest

from holder import Holder
from local_cluster import MiB, wait_until


def ok_to_stop(cluster, donor):
    result = cluster.cli("ok-to-stop", donor, "--json", check=False)
    assert result.returncode == (0 if json.loads(result.stdout)["ok_to_stop"] else 1)
    return result.returncode == 0


def test_a_drain_needs_somewhere_to_go_and_can_be_cancelled(make_cluster):
    cluster = make_cluster(donors=2)
    holder = Holder(cluster)
    assert "add a donor" in cluster.cli("drain", "donor0", check=False).stderr
    host = cluster.pid("host0")

    cluster.up(donors=3)
    cluster.cli("drain", "donor0")
    assert cluster.report_of("donor2")["committed_bytes"] > 0 and cluster.pid("host0") == host
    cluster.cli("drain", "donor0", "--cancel")
    assert cluster.node("donor0")["state"] == "up"
    holder.check()


def test_a_rolling_restart_guided_by_ok_to_stop(cluster):
    holder = Holder(cluster)
    for donor in "donor0", "donor1", "donor2":
        wait_until(lambda: ok_to_stop(cluster, donor))
        cluster.kill(donor)
        assert not any(ok_to_stop(cluster, other) for other in {"donor0", "donor1", "donor2"} - {donor})
        cluster.up(empty=True)
        holder.check()
    assert "no donor named" in cluster.cli("ok-to-stop", "donor9", check=False).stderr


def test_a_rolling_upgrade_keeps_programs_running(cluster):
    holder = Holder(cluster)
    for node in "donor0", "donor1", "donor2", "host0":
        wait_until(lambda: node == "host0" or ok_to_stop(cluster, node))
        cluster.kill(node, signal.SIGTERM)
        cluster.up()
        holder.check()


def test_no_donor_may_stop_while_a_host_is_silent(cluster):
    cluster.kill("host0")
    assert "host0" in cluster.cli("ok-to-stop", "donor0", check=False).stdout
    assert not ok_to_stop(cluster, "donor0")


def test_forgetting_a_dead_donor_clears_the_warning(cluster):
    holder = Holder(cluster)
    assert "is running" in cluster.cli("forget", "donor0", "--force", check=False).stderr
    cluster.kill("donor0")
    memory = cluster.dir / "run"
    assert list(memory.glob("*donor0.store*"))
    cluster.cli("forget", "donor0")
    assert list(memory.glob("*donor0.store*")) == []
    assert "2 donor(s)" in cluster.cli("up").stdout
    status = cluster.wait_for(lambda status: status["health"] == "ok")
    assert [donor["name"] for donor in status["donors"]] == ["donor1", "donor2"]
    holder.check()


def test_forgetting_the_last_copy_takes_force(make_cluster):
    cluster = make_cluster(donors=2)
    Holder(cluster)
    cluster.kill("donor0")
    cluster.kill("donor1")
    assert "--force" in cluster.cli("forget", "donor0", check=False).stderr
    for donor in "donor0", "donor1":
        cluster.cli("forget", donor, "--force")
    assert cluster.wait_for(lambda status: status["lost_bytes"])["health"] == "error"


def test_forgetting_a_dead_host_frees_its_copies_alone(make_cluster):
    cluster = make_cluster(hosts=2)
    Holder(cluster, host=0)
    survivor = Holder(cluster, host=1)
    cluster.kill("host0")
    assert "--force" in cluster.cli("forget", "host0", check=False).stderr
    cluster.cli("forget", "host0", "--force")
    status = cluster.wait_for(lambda status: status["health"] == "ok")  # Forgetting makes the other hosts audit.
    assert status["committed_bytes"] == 2 * status["hosts"][0]["committed_bytes"]
    survivor.check()


def test_forgetting_a_host_takes_force_while_its_donors_are_stopped(cluster):
    holder = Holder(cluster)
    for node in "host0", "donor0", "donor1", "donor2":
        cluster.kill(node)
    assert "donors do not answer" in cluster.cli("forget", "host0", check=False).stderr
    cluster.up()
    holder.check()


@pytest.mark.parametrize("donors_restart", [False, True])
def test_a_lost_host_is_told_from_the_machine_that_took_its_name(cluster, donors_restart):
    lost = Holder(cluster)
    cluster.kill("host0")
    lost.process.kill()
    shutil.rmtree(cluster.dir / "host0.identity")
    shutil.rmtree((cluster.dir / "run/host0.state").resolve())
    for donor in ["donor0", "donor1", "donor2"] * donors_restart:
        cluster.kill(donor)
    cluster.up()
    survivor = Holder(cluster)

    status = cluster.status()
    assert [problem["code"] for problem in status["problems"]] == ["HOST_DOWN"]
    new, old = status["hosts"]
    assert (new["name"], new["state"], old["name"]) == ("host0", "up", f"host0@{old['identity']}")

    def counts_the_old_hosts_extents(status):
        """Either host may be in the middle of a move, and so have a third copy."""
        copies = (status["committed_bytes"] - 2 * status["hosts"][0]["committed_bytes"]) // (4 * MiB)
        return status["unverified_bytes"] == (copies + 1) // 2 * 4 * MiB > 0

    cluster.wait_for(counts_the_old_hosts_extents)
    assert "is running" in cluster.cli("forget", "host0", "--force", check=False).stderr
    assert "--force" in cluster.cli("forget", old["name"], check=False).stderr

    cluster.cli("forget", old["identity"] if donors_restart else old["name"], "--force")
    cluster.wait_for(lambda status: status["health"] == "ok" and
                     status["committed_bytes"] == 2 * status["hosts"][0]["committed_bytes"])
    survivor.check()
