"""A recorded program in a container that is smaller than its memory."""

import random

from engines import Runc, annotations_of, make_image
from local_cluster import MiB
from record import CLIENTS, Recorder


def boxed_recorder(rig, runc):
    """It forks, has three copies, and takes room as it writes."""
    image = make_image(runc.dir / "image", CLIENTS / "recorder_plain")

    def in_a_container(argv, **_):
        work = argv[argv.index(str(CLIENTS / "recorder_plain")) + 1:]
        return runc.start(image, ["recorder_plain", *work], memory_mib=96, shared=[rig.record],
                          annotations=annotations_of(name="boxed", limit="4M", copies=3, commit="touch"))

    rig.recorders.append(Recorder(rig.record, rig.socket(), "boxed", 1, spawn=in_a_container, plain=True,
                                  roles="rwsf", size=32 * MiB, copies=3))
    return rig.recorders[-1]


def test_forks_and_first_writes_go_on_while_both_daemons_are_killed(make_rig):
    rig = make_rig(donors=4)
    with Runc(rig) as runc:
        boxed_recorder(rig, runc).do("work")
        dice = random.Random(1)
        for _ in range(3):
            rig.await_health()
            rig.restart(dice.choice(rig.donors), empty=True)
            rig.restart_at_random("host0", dice, times=2, longest_gap=0.3)
        assert rig.report_of("host0")["three_copy_bytes"] >= 32 * MiB
        rig.verify(refusals=True)
