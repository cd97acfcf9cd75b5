"""Status and the alerts report what nobody is left to see, and what a host has never seen."""

import json
import re
import shutil
import signal

from holder import Holder
from local_cluster import ROOT, execute, wait_until
from losses import give_up_unknown_donors
from repair.test_rescue import OneSeed


def problem(status, code):
    [found] = [problem for problem in status["problems"] if problem["code"] == code]
    return found["what"]


def assert_alert_fires(rig, alert):
    """If the fleet goes on exporting what it does now."""
    samples = re.findall(r"^(farfence_\S+) (\S+)$", rig.cli("metrics", "--once").stdout, re.M)
    inputs = [{"series": series, "values": f"{float(value):f}+0x10"} for series, value in samples]
    firing = {"expr": f'count(ALERTS{{alertname="{alert}",alertstate="firing"}})', "eval_time": "9m",
              "exp_samples": [{"labels": "{}", "value": 1}]}
    test = {"interval": "1m", "input_series": inputs, "promql_expr_test": [firing]}
    path = rig.dir / "alerts_test.yml"
    path.write_text(json.dumps({"rule_files": [str(ROOT / "packaging/prometheus/alerts.yml")], "tests": [test]}))
    execute(["promtool", "test", "rules", path])


def test_a_loss_is_reported_after_its_victim_and_its_daemon_have_died(make_rig):
    rig = make_rig(donors=2)
    victim = Holder(rig, name="victim").process
    rig.restart(*rig.donors, empty=True)
    give_up_unknown_donors(rig)
    print(file=victim.stdin, flush=True)
    wait_until(lambda: victim.poll() == -signal.SIGBUS)
    rig.restart("host0")
    rig.await_health()
    status = rig.status()
    assert status["health"] == "error" and "victim on host0" in problem(status, "PAGES_LOST")
    assert status["lost_bytes"] == 0 < status["hosts"][0]["lost_bytes_total"]
    assert_alert_fires(rig, "FarfencePagesLost")


def test_a_donor_that_a_host_has_never_reached_is_reported(make_rig):
    rig = make_rig(donors=3)
    rig.kill("host0")
    rig.cut(["host0"], ["donor2"])
    rig.start_node("host0", empty=True)
    rig.wait_for(lambda status: len(rig.entry(status, "host0").get("donors", [])) == 2)
    assert problem(rig.status(), "PATH_DOWN").endswith("host0 to donor2")
    assert rig.cli("doctor", "--socket", rig.socket(), check=False).returncode == 1
    assert_alert_fires(rig, "FarfenceHostCutOff")
    rig.heal()
    rig.wait_for(lambda status: status["health"] == "ok")


def test_a_rebooted_seed_that_has_heard_nobody_vouches_for_no_copy(own_network, make_cluster):
    """It has lost its disk too. The cut prolongs the moment before the first heartbeat reaches it."""
    rig = make_cluster(OneSeed, donors=2)
    Holder(rig)
    wait_until(lambda: rig.members_on_disk("donor0"))
    rig.cut(["donor0"], ["donor1", "host0"])
    rig.kill("donor0")
    shutil.rmtree(rig.dir / "donor0.identity")
    rig.start_node("donor0", empty=True)
    status = rig.wait_for(lambda status: rig.entry(status, "donor0").get("state") == "up")
    assert (status["single_copy_bytes"], status["lost_bytes"]) == (None, None)
    rig.heal()
    rig.await_health()


def test_nor_does_it_while_it_is_cut_off_with_a_rebooted_host(own_network, make_cluster):
    rig = make_cluster(OneSeed, donors=2, hosts=2)
    Holder(rig)
    wait_until(lambda: rig.members_on_disk("donor0") == set(rig.others("donor0")))
    rig.cut(["donor0", "host1"], ["donor1", "host0"])
    rig.restart("donor0", "host1", empty=True)
    status = rig.wait_for(lambda status: rig.entry(status, "donor0").get("uptime_seconds", 0) > 10
                          and rig.entry(status, "host1").get("state") == "up")
    assert status["single_copy_bytes"] != 0, "status vouches for two copies"
    assert rig.entry(status, "host0")["single_copy_bytes"] == status["single_copy_bytes"]
