"""Donors that do not answer may be alive, beyond a split of the network or a link that is about to return."""

import json

from local_cluster import wait_until


def test_no_donor_is_given_up_that_may_serve_a_host_beyond_a_split(make_rig):
    rig = make_rig(donors=4, donor_mib=128, domains=["a", "b", "a", "b"])
    rig.await_members()
    far_side = ["donor2", "donor3"]
    rig.cut(far_side + ["host1"], ["donor0", "donor1", "host0"])
    rig._filter([f"ip saddr 127.0.0.1 ip daddr {{ {', '.join(map(rig.ip, far_side + ['host1']))} }} drop;"])
    rig.add_host(cache="64M")
    wait_until(lambda: all(f"{donor} is up" in rig.logs()["host1"] for donor in far_side) and rig.socket(1).exists())
    rig.recorder(host=1)
    rig.wait_for(lambda status: [donor["state"] for donor in rig.entry(status, "host0")["donors"]].count("down") == 2)
    for words in ["ok-to-stop", "donor2"], ["at-risk", "donor2,donor3"], ["at-risk", "a,b"], ["forget", "donor2"]:
        answer = rig.cli(*words, check=False)
        assert answer.returncode == 1 and "beyond a split" in answer.stdout + answer.stderr, answer


def test_a_rack_that_is_down_alone_hides_no_host(make_rig):
    rig = make_rig(donors=5, donor_mib=128, domains=["a", "b", "c", "d", "d"])
    rig.await_members()
    rig.kill("donor3", "donor4")
    wait_until(lambda: rig.cli("ok-to-stop", "donor3", check=False).returncode == 0)


def test_a_donor_that_missed_the_survey_counts_as_lost_though_its_host_hears_it(make_rig):
    """Only the command is cut off from it. So it stands for one that is back before the hosts are asked."""
    rig = make_rig(donors=3, donor_mib=128, domains=["a", "a", "b"])
    rig.cli("drain", "donor0")
    rig.recorder("spread")
    rig.await_health()
    rig._filter([f"ip saddr 127.0.0.1 ip daddr {rig.ip('donor1')} drop;"])
    answer = json.loads(rig.cli("at-risk", "a,b", "--json", check=False).stdout)
    assert [process["name"] for process in answer["processes"]] == ["spread"]
