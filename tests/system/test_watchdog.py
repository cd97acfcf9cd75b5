"""What the daemons tell systemd's watchdog."""

import os
import socket
import subprocess

import pytest

from local_cluster import FARFENCE
from test_config import PLACES, VALID, tmp_path  # noqa: F401


@pytest.mark.parametrize("role", ["host", "donor"])
def test_a_running_daemon_keeps_reporting(tmp_path, role):  # noqa: F811
    (tmp_path / "f.toml").write_text(VALID + "[donor]\nsize = '64M'")
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as manager:
        manager.bind(str(tmp_path / "notify"))
        manager.settimeout(30)
        environment = {**os.environ, "NOTIFY_SOCKET": manager.getsockname(), "WATCHDOG_USEC": "30000000"}
        with subprocess.Popen([FARFENCE, role, "--config=f.toml", "--listen=127.0.0.1:0", *PLACES[role]],
                              cwd=tmp_path, env=environment) as daemon:
            try:
                reports = (message for message in iter(lambda: manager.recv(64), b"") if b"FDSTORE" not in message)
                assert [next(reports) for _ in range(3)] == [b"READY=1", b"WATCHDOG=1", b"WATCHDOG=1"]
            finally:
                daemon.kill()
