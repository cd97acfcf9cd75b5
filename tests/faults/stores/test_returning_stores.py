"""A host takes up news of its donors a few extents at a time. Nothing may count on the rest meanwhile."""

import re
import signal
import sys
import time

import large_program
from local_cluster import wait_until
from record import PATIENCE
from runs import ask


def large_rig(make_rig, donors):
    rig = make_rig(donors=donors, donor_mib=80 << 10, polling_cores=0)
    rig.program = rig.start([sys.executable, large_program.__file__], limit="2M")
    assert ask(rig.program, "map 64, write") == "ok"
    return rig


def last_word_on(rig, donor):
    """The host's, from its log, since no status can be had while every seed is away."""
    return re.findall(rf"{donor} is (\w+)", rig.logs()["host0"])[-1]


def test_an_old_store_returns_as_the_host_hears_the_other_donors_again(make_rig):
    rig = large_rig(make_rig, donors=3)
    backup = rig.copy_store("donor2")
    assert ask(rig.program, "write, write") == "ok"
    rig.await_health()

    for donor in "donor0", "donor1":
        rig.pause(donor)
    rig.kill("donor2")
    backup.replace(rig.store("donor2"))
    wait_until(lambda: "up" not in [last_word_on(rig, donor) for donor in rig.donors])
    rig.start_node("donor2")
    deadline = time.monotonic() + PATIENCE
    while last_word_on(rig, "donor2") != "up":  # No sleep, since the host is about to take that up.
        assert time.monotonic() < deadline
    for donor in "donor0", "donor1":
        rig.resume(donor)
    rig.await_health()
    wait_until(lambda: rig.cli("ok-to-stop", "donor1", check=False).returncode == 0)
    rig.restart("donor1", empty=True)
    assert ask(rig.program, "check") == "ok"


def test_the_first_status_after_a_death_counts_all_that_rests_on_a_stopped_donor(make_rig):
    """`forget` and `ok-to-stop` go by that count."""
    rig = large_rig(make_rig, donors=2)
    rig.add_donor(16)  # So that commands still find the fleet.
    rig.await_health()
    rig._stop_sampling()
    rig.kill("donor0", signal_number=signal.SIGTERM)
    rig.await_problem("DONOR_DOWN")
    rig.kill("donor1")
    refusal = rig.cli("forget", "donor0", check=False).stderr
    assert re.search(r"6[34](\.\d+)? GiB is not known to have a complete live copy", refusal), refusal
