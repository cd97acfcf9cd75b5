"""One donor whose bulk threads lack a core, beside donors that do well. The threads are stopped to imitate that."""

import contextlib
import re
from pathlib import Path

from local_cluster import MiB
from donors.test_short_of_cores import FUTEX
from reports.test_long_waits import SLEEPING_CALLS, stop_in_its_sleep


def test_it_is_gone_around_but_not_called_deaf(rig):
    recorder = rig.recorder(size=8 * MiB)
    with contextlib.ExitStack() as stopped:
        for task in Path(f"/proc/{rig.pid('donor0')}/task").iterdir():
            stop_in_its_sleep(task, "donor-bulk", stopped, [*SLEEPING_CALLS, FUTEX])
        recorder.do("work")
        rig.await_problem("DONOR_AILING")
        rig.await_progress()
    rig.verify()
    assert not re.search("donor0 is deaf", rig.logs()["host0"]), "a donor that only lacked a core was called deaf"
