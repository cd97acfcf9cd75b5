"""What the preload library adds to a program. How programs behave under it is tested in tests/programs."""

import re
import signal

import pytest

from local_cluster import BUILD, execute

PIPELINES = """
echo ready
until read -t 0; do
  [ "$(seq 20000 | sort -n | env -i /usr/bin/tail -1)" = 20000 ] || exit 1
done
"""


def test_forks_and_execs_wait_for_a_restarting_host_daemon(cluster):
    shell = cluster.start(["bash", "-c", PIPELINES], attach="at-once")
    assert shell.stdout.readline() == "ready\n"
    for _ in range(5):
        cluster.restart("host0")
    shell.stdin.close()
    assert shell.wait(timeout=60) == 0


@pytest.mark.parametrize("attach", ["late", "at-once"])
def test_the_program_keeps_its_own_sigsys(cluster, attach):
    assert cluster.run(["sh", "-c", "trap 'echo caught' SYS; /bin/true; kill -SYS $$"],
                       attach=attach).stdout == "caught\n"
    assert cluster.run(["sh", "-c", "trap '' SYS; kill -SYS $$; echo ignored"], attach=attach).stdout == "ignored\n"
    assert cluster.run(["sh", "-c", "ulimit -c 0; kill -SYS $$"], check=False,
                       attach=attach).returncode == -signal.SIGSYS


def test_the_library_demands_nothing_that_glibc_2_28_lacks():
    library = BUILD / "lib" / "libfarfence-preload.so"
    versions = re.findall(r"Name: GLIBC_(\S+)", execute(["readelf", "--version-info", library]).stdout)
    assert max([int(number) for number in version.split(".")] for version in versions) <= [2, 28]
    needed = re.findall(r"NEEDED.*\[(.+)\]", execute(["readelf", "--dynamic", library]).stdout)
    assert set(needed) <= {"libc.so.6", "ld-linux-x86-64.so.2"}


def test_preloading_outside_a_run_is_refused():
    result = execute(["/bin/echo", "ran"], check=False, env={"LD_PRELOAD": BUILD / "lib" / "libfarfence-preload.so"})
    assert (result.returncode, result.stdout) == (126, "")
    assert "farfence run" in result.stderr
