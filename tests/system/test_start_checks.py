"""`--check-config` and `doctor` fail wherever a start would."""

import os
from pathlib import Path

import pytest

from local_cluster import FARFENCE, execute
from test_config import PLACES, VALID, tmp_path  # noqa: F401


@pytest.fixture
def daemon(tmp_path):  # noqa: F811
    """Runs a daemon that is expected to end by itself."""
    def run(role, *words, prefix=()):
        return execute([*prefix, FARFENCE, role, "--config=f.toml", "--listen=127.0.0.1:0", *PLACES[role], *words],
                       check=False, cwd=tmp_path, timeout=20)

    (tmp_path / "f.toml").write_text(VALID + "[donor]\nsize = '64M'")
    return run


def assert_both_fail(daemon, role, message, *words, prefix=()):
    checked = daemon(role, *words, "--check-config", prefix=prefix)
    assert checked.returncode == 2 and message in checked.stderr, "the check passes"
    started = daemon(role, *words, prefix=prefix)
    assert message in started.stderr
    assert started.returncode == 1, "systemd would not try again"


def without(capability):
    return ["setpriv", f"--bounding-set=-{capability}", f"--inh-caps=-{capability}"]


def in_own_mounts(script):
    return ["unshare", "--mount", "sh", "-ec", script + '; exec "$@"', "sh"]


@pytest.mark.parametrize("capability", ["sys_admin", "sys_ptrace"])
def test_a_host_without_a_capability(daemon, capability):
    assert_both_fail(daemon, "host", "CAP_" + capability.upper(), prefix=without(capability))


def test_a_host_that_cannot_read_other_users_files(daemon):
    assert_both_fail(daemon, "host", "CAP_DAC_READ_SEARCH", prefix=without("dac_read_search,-dac_override"))


@pytest.mark.guest("6.12", cores=1, mib=1024)
def test_a_host_that_yama_keeps_from_other_processes(daemon):
    scope = Path("/proc/sys/kernel/yama/ptrace_scope")
    scope.write_text("2")
    assert daemon("host", "--check-config").returncode == 0
    scope.write_text("3")
    assert_both_fail(daemon, "host", "ptrace_scope is 3")


def test_doctor_without_a_capability(cluster):
    result = execute([*without("sys_admin"), FARFENCE, "doctor", "--dir", cluster.dir], check=False)
    assert result.returncode == 1 and "CAP_SYS_ADMIN" in result.stdout, "the check passes"


def test_a_host_whose_reservations_user_cannot_be_found(daemon):
    assert_both_fail(daemon, "host", "there is no user", "--reservations=a=1M@absent-user")


def test_a_donor_without_room_for_its_tables(daemon, tmp_path):  # noqa: F811
    os.mkdir(tmp_path / "small")
    assert_both_fail(daemon, "donor", "no room for the store's tables", "--store=small/store", "--size=1T",
                     "--unbacked", prefix=in_own_mounts("mount -t tmpfs -o size=64k none small"))


@pytest.mark.parametrize("role", ["host", "donor"])
def test_an_openssl_without_its_default_provider(daemon, tmp_path, role):  # noqa: F811
    (tmp_path / "openssl.cnf").write_text("openssl_conf = a\n[a]\nproviders = b\n[b]\nbase = c\n[c]\nactivate = 1\n")
    assert_both_fail(daemon, role, "default provider", prefix=["env", f"OPENSSL_CONF={tmp_path}/openssl.cnf"])


@pytest.mark.parametrize("option", ["state-dir", "identity-dir"])
def test_a_host_without_room_for_its_first_start(daemon, tmp_path, option):  # noqa: F811
    os.mkdir(tmp_path / "full")
    checked = daemon("host", f"--{option}=full/host", "--socket=sockets/host", "--check-config",
                     prefix=in_own_mounts("mount -t tmpfs -o size=4k none full; echo > full/filler"))
    assert checked.returncode == 2 and "no room" in checked.stderr and option in checked.stderr


@pytest.mark.parametrize("flag", ["--state-dir=memory/link", "--identity-dir=memory/link", "--socket=memory/link",
                                  "--socket=memory/folder/"])
def test_a_host_with_a_path_that_cannot_be_made(daemon, tmp_path, flag):  # noqa: F811
    (tmp_path / "memory/link").symlink_to("nowhere")
    assert_both_fail(daemon, "host", flag.partition("=")[2], flag)
