"""Runs that have one name are told apart by a pid or a container."""

import re

from local_cluster import MiB
from runs import ask, shell, terms_of


def test_a_pid_names_one_of_them_on_whichever_host(make_rig):
    rig = make_rig(hosts=2)
    one, other = (shell(rig, "graph", host=1, reserve=mib * MiB, attach="at-once") for mib in (4, 8))
    refused = rig.cli("set", "graph", "--reserve", "6M", check=False)
    assert refused.returncode != 0 and {str(one.pid), str(other.pid)} <= set(re.findall(r"\d+", refused.stderr))
    rig.cli("set", other.pid, "--reserve", "12M")
    rig.restart("host1")
    rig.await_health()
    assert [terms_of(rig, run.pid)[0] for run in (one, other)] == [4, 12]
    series = re.findall(r'replica_quota_bytes{host="host1",partition="graph",pid="(\d+)",replica="\1"}',
                        rig.cli("metrics", "--once").stdout)
    assert sorted(map(int, series)) == sorted([one.pid, other.pid])


def test_so_does_the_pid_of_a_child_that_is_not_paged(make_rig):
    rig = make_rig()
    _, other = (shell(rig, "job", limit=mib * MiB) for mib in (4, 8))
    child = ask(other, "sh -c 'echo $$; read line'")
    assert terms_of(rig, child)[1] == 8
