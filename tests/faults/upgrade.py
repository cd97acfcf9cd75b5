"""Programs of an earlier release go on, fork and exec while this build's daemons take over its state and stores.

Not part of the suite, since it needs that release's build directory:

    EARLIER_BUILD=DIR /usr/bin/python3 -m pytest tests/faults/upgrade.py
"""

import os
import shutil
import signal
from pathlib import Path

import pytest

import record
import rig as rig_module
from local_cluster import BUILD, MiB

EARLIER = Path(os.environ["EARLIER_BUILD"]).resolve()


def install(build, prefix):
    """As a package manager does, so that running programs keep their files."""
    for path in [build / "bin/farfence", *build.glob("lib/libfarfence*.so*")]:
        place = prefix / path.relative_to(build)
        place.parent.mkdir(exist_ok=True)
        Path(shutil.copy(path, prefix / "new")).rename(place)


@pytest.mark.parametrize("stop", [signal.SIGTERM, signal.SIGKILL], ids=["asked to stop", "killed"])
@pytest.mark.parametrize("replaced", [True, False], ids=["files replaced", "files kept"])
def test_an_upgrade_and_a_return(make_rig, monkeypatch, tmp_path, replaced, stop):
    def change_to(build):
        if replaced:
            install(build, tmp_path)
        monkeypatch.setattr(rig_module, "FARFENCE", build / "bin/farfence")

    def restart_all():
        for node in rig.donors + rig.hosts * 2:
            rig.kill(node, signal_number=stop)
            rig.start_node(node)
            rig.await_health()
            rig.await_progress(200)

    def start_programs():
        rig.recorder("plain", plain=True, roles="waxe", size=8 * MiB).do("work")
        rig.recorder("heap", plain=True, roles="kj", size=MiB).do("work")
        rig.recorder("library", roles="hxve", size=8 * MiB).do("work")
        rig.recorder("reserved", roles="ws", size=8 * MiB, reserve=2 * MiB).do("work")

    install(EARLIER, tmp_path)
    monkeypatch.setattr(record, "FARFENCE", tmp_path / "bin/farfence")
    monkeypatch.setenv("LD_LIBRARY_PATH", str(tmp_path / "lib"))
    change_to(EARLIER)
    rig = make_rig(donors=4, donor_mib=2048)
    start_programs()
    rig.await_progress(200)
    for recorder in rig.running():
        assert f"{tmp_path}/lib/libfarfence" in Path(f"/proc/{recorder.process.pid}/maps").read_text()

    change_to(BUILD)
    restart_all()
    start_programs()
    rig.restart("donor0", empty=True)
    rig.await_health()
    change_to(EARLIER)
    restart_all()
    rig.verify()
