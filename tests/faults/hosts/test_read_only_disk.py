"""A host's disk that takes no more writes, as after an error of its file system."""

import shutil

import pytest

from runs import start_host


@pytest.fixture
def disk(rig):
    """The host's identity-dir, which its next daemon will find read-only."""
    path = rig.dir / "host0.identity"
    rig.recorder()
    rig.kill("host0")
    rig.wrap("host0", ["unshare", "--mount", "sh", "-c", 'mount --bind --read-only "$0" "$0" && exec "$@"', path])
    return path


def test_a_daemon_starts_again_on_a_read_only_disk(rig, disk):
    assert start_host(rig) is None, f"the host does not start: {rig.logs()['host0'].splitlines()[-1]}"
    rig.verify()


def test_a_start_that_must_be_noted_is_refused(rig, disk):
    assert start_host(rig, listen="127.0.2.9:7400") == 1
    assert "Read-only file system" in rig.logs()["host0"].splitlines()[-1]
    assert start_host(rig, listen=rig.address("host0")) is None
    rig.verify()


def test_it_starts_on_a_copy_elsewhere(rig, disk):
    assert start_host(rig, identity_dir=shutil.copytree(disk, rig.dir / "elsewhere")) is None
    rig.verify()
