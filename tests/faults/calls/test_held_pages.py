"""Pages that the kernel holds for I/O, while others leave and come back around them, and daemons die."""

from local_cluster import MiB


def test_they_stay_with_their_holders(make_rig):
    rig = make_rig(donors=3)
    working = [rig.recorder("holding", roles="ooi", size=4 * MiB, limit=MiB, run_class="latency").do("work"),
               rig.recorder("pinning", plain=True, roles="iif", size=4 * MiB, limit=MiB).do("work")]
    for node in ["host0", "donor1", "host0"]:
        for recorder in working:
            recorder.await_progress(2000)
        rig.restart(node)
    rig.await_progress()
    rig.verify()
