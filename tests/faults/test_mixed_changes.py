"""Every key is replaced, and files are deleted, during faults and repairs. FAULT_SEEDS="2 3 4" tries other orders."""

import os
import random
import shutil
import time

import pytest

from containers.test_recorded import boxed_recorder
from engines import Runc
from local_cluster import MiB, farfence, wait_until
from network.test_admitted_donors import OwnDonorKeys
from record import PATIENCE
from stores.test_damage_in_use import delete_both_names
from test_mixed_faults import hinder


class Fleet(OwnDonorKeys):
    def socket(self, host=0):
        """A container mounts its folder."""
        return self.memory / f"sockets{host}" / "host.sock"


def replace_every_key(rig):
    """Takes the manual's steps. After each it yields the names of the donors' new keys, if there are any."""
    old = rig.cli("trust").stdout.split()[0]
    (rig.dir / "admission.key").unlink()
    farfence("keygen", "--admission", rig.dir / "admission.key")
    rig.cli("trust", "--add")
    yield {}
    yield {donor: rig.admit(donor) for donor in rig.donors}
    rig.cli("trust", "--remove", old, "--force")  # A node may be silent, but all have the last step.
    yield {}
    old, new = rig.keys("--add")
    yield {}
    rig.keys("--prefer", new, "--force")
    yield {}
    rig.keys("--remove", old, "--force")
    yield {}


def revoke_a_key_in_use(rig, dice):
    donor = dice.choice(rig.donors)
    rig.cli("trust", "--revoke", rig.report_of(donor)["donor_key"], "--force")
    rig.send_to_all()
    rig.await_problem("DONOR_NOT_ADMITTED")
    await_keys(rig, {donor: rig.admit(donor)})


def await_keys(rig, donors_keys):
    rig.wait_for(lambda status: "KEYS_DIFFER" not in [problem["code"] for problem in status["problems"]]
                 and all(rig.entry(status, node).get("state", "down") != "down" for node in rig.others())
                 and all(rig.entry(status, donor)["donor_key"] == name for donor, name in donors_keys.items()))


def delete_stores_and_kill(rig, dice):
    """Some pages have no copy but in those two. A donor must have noticed, or it would start empty."""
    identities = {donor: rig.report_of(donor)["identity"] for donor in dice.sample(rig.donors, 2)}
    for donor in identities:
        noticed = rig.logs()[donor].count("has left its path")
        delete_both_names(rig, donor, rig.store(donor))
        wait_until(lambda: rig.logs()[donor].count("has left its path") > noticed, PATIENCE)
        time.sleep(dice.uniform(0, 0.1))
        rig.restart(donor)
    assert {donor: rig.report_of(donor)["identity"] for donor in identities} == identities


def delete_state_and_kill(rig, dice):
    """A daemon that ran on would kill the children of forks, since it could not record them."""
    host = dice.choice(rig.hosts)
    rig.pause(host)
    shutil.rmtree(rig.memory / f"{host}.state")
    rig.restart(host)


def change_keys_and_delete_files(rig, dice, disturb):
    """`disturb` makes a fault that destroys nothing, and returns what ends it."""
    steps = replace_every_key(rig)
    for mishap in dice.sample([revoke_a_key_in_use, delete_stores_and_kill, delete_state_and_kill] * 2, 6):
        rig.await_health()
        rig.restart(dice.choice(rig.donors), empty=True)
        end = disturb()
        donors_keys = next(steps)
        rig.send_to_all()
        time.sleep(dice.uniform(0, 1.2))  # Nodes read their keys once a second.
        end()
        await_keys(rig, donors_keys)
        mishap(rig, dice)
    rig.await_progress()


@pytest.mark.parametrize("seed", map(int, os.environ.get("FAULT_SEEDS", "1").split()))
def test_mixed_changes(own_network, make_cluster, seed):
    rig = make_cluster(Fleet, donors=5, hosts=2)
    with Runc(rig) as runc:
        rig.clean_recorder(host=1, roles="r", size=16 * MiB).do("work")
        boxed_recorder(rig, runc).do("work")
        rig.recorder(host=1, plain=True, roles="rwsf", look_ahead=True).do("work")
        rig.recorder(host=1, plain=True, roles="bb", size=8 * MiB, limit=2 * MiB, skip_unchanged=True).do("work")
        rig.recorder(host=1, plain=True, roles="mmx", size=MiB, limit=3 * MiB, commit="touch").do("work")
        dice = random.Random(seed)
        change_keys_and_delete_files(rig, dice, lambda: hinder(rig, dice))
        rig.verify(refusals=True)
