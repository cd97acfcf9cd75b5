"""Other threads take over the misses of a worker or a donor's reader that has lost its core."""

from local_cluster import MiB, wait_until
from lost_cores import SERVE_MISSES, losing_cores
from record import PATIENCE


def test_answers_are_right_while_threads_keep_losing_their_cores_and_daemons_die(make_rig):
    rig = make_rig(donors=4, polling_cores=3)
    service = {"size": 16 * MiB, "reserve": 2 * MiB}
    rig.recorder("hinting", roles="hhr", copies=3, **service).do("work")
    rig.recorder("forking", plain=True, roles="rwf", commit="touch", **service).do("work")
    with losing_cores(rig, seed=1) as stops:
        for victim in "donor0", "host0":
            stops.clear()
            wait_until(lambda: min(stops[kind] for kind in SERVE_MISSES) >= 15, PATIENCE,
                       what="each kind of thread to be stopped")
            rig.restart(victim)
            rig.await_progress()
    rig.verify(refusals=True)
