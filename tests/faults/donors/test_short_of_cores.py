"""Daemons that are short of processor time. No core is kept busy for that, since other tests would be starved too."""

import contextlib
import re
import time
from pathlib import Path

import pytest

from cgroups import CpuCgroup, made_or_skipped
from local_cluster import MiB
from record import await_ok
from donors.test_ailing import LONGEST_STALL, firewalled
from reports.test_long_waits import SLEEPING_CALLS, stop_in_its_sleep

FUTEX = "202"


@pytest.fixture
def quota():
    with made_or_skipped(CpuCgroup, 0.03) as cgroup:
        yield cgroup


@pytest.mark.known_bug("starved-daemons-stall-accesses", shows="an access waited", depends_on_timing=True)
def test_no_access_waits_a_second_beside_a_firewalled_donor(quota, rig):
    rig.load(size=8 * MiB)
    for node in rig.others():
        quota.enter(rig.pid(node))
    with firewalled(rig, ["donor0"]):
        time.sleep(4)
    (quota.path / ("cpu.cfs_quota_us" if quota.is_v1 else "cpu.max")).write_text("-1" if quota.is_v1 else "max")
    figures = rig.verify()
    longest = max(figures["longest_read_seconds"], figures["longest_write_seconds"])
    assert longest < LONGEST_STALL, f"an access waited {longest:.1f} s"


def test_donors_whose_bulk_threads_all_lack_a_core_are_not_blamed(rig):
    """Those have a donor's lowest priority, and so starve first. Here they are stopped."""
    recorder = rig.recorder(size=8 * MiB)
    with contextlib.ExitStack() as stopped:
        for donor in rig.donors:
            for task in Path(f"/proc/{rig.pid(donor)}/task").iterdir():
                stop_in_its_sleep(task, "donor-bulk", stopped, [*SLEEPING_CALLS, FUTEX])
        recorder.tell("work")
        time.sleep(8)
    await_ok(recorder.process, "it to work")
    rig.await_progress()
    rig.verify()
    verdicts = re.findall("donor. is (?:far slower|deaf|leaving requests)", rig.logs()["host0"])
    assert not verdicts, f"sound donors were blamed: {verdicts}"
