"""A program's whole life under `farfence run`: its start, its bounds, failures around it, and its end."""

import os
import re
import shutil
import signal
import time
from pathlib import Path

import pytest

from local_cluster import BUILD, MiB, execute, wait_until

SWEEPER = BUILD / "tests/programs/sweeper"
INLINE_EXEC = BUILD / "tests/programs/inline_exec"
CACHE_MIB = 16
HEAP_MIB = 8 * CACHE_MIB
AS_NOBODY = ["setpriv", "--reuid=65534", "--regid=65534", "--clear-groups"]

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="needs root")


class Sweeper:
    """Drives sweeper.cpp."""

    def __init__(self, cluster, mib=HEAP_MIB, **options):
        self.process = cluster.start([SWEEPER, mib], **options)
        assert self.answer() == "ready"

    def tell(self, command):
        print(command, file=self.process.stdin, flush=True)

    def answer(self):
        return self.process.stdout.readline().strip()

    def ask(self, command):
        self.tell(command)
        return self.answer()

    def finish(self):
        self.process.stdin.close()
        assert (self.answer(), self.process.wait()) == ("", 0)

    def peak_resident_bytes(self):
        status = Path(f"/proc/{self.process.pid}/status").read_text()
        return int(re.search(r"VmHWM:\s*(\d+)", status)[1]) * 1024


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(cache=f"{CACHE_MIB}M", donor_size="1G")


def total(rows, key):
    return sum(row[key] for row in rows)


def wait_until_empty(cluster):
    cluster.wait_for(lambda status: not status["hosts"][0]["partitions"]
                     and total(status["donors"], "committed_bytes") == 0)


def start_sweeps(cluster, sweeper, count=3):
    """Returns once they are paging."""
    before = total(cluster.partitions(), "misses")
    sweeper.tell("\n".join(["sweep"] * count))
    wait_until(lambda: total(cluster.partitions(), "misses") > before)
    return count


def finish_sweeps(sweeper, count):
    assert [sweeper.answer() for _ in range(count)] == ["ok"] * count
    sweeper.finish()


def test_eight_times_the_cache_comes_back_within_the_quota(cluster):
    sweeper = Sweeper(cluster)
    assert sweeper.ask("sweep") == "ok"
    assert sweeper.ask("sweep") == "ok"
    [partition] = cluster.partitions()
    assert partition["misses"] > 0
    assert sweeper.peak_resident_bytes() <= partition["quota_bytes"] + 32 * MiB
    assert total(cluster.status()["donors"], "committed_bytes") >= 2 * HEAP_MIB * MiB
    sweeper.finish()


@pytest.mark.parametrize("end", ["exit", "kill", "last thread"])
def test_frames_and_extents_come_back(make_cluster, end):
    cluster = make_cluster(cache="64M", donor_size="1G")
    sweeper = Sweeper(cluster, reserve="40M")
    assert sweeper.ask("fork") == "ok"
    if end == "exit":
        sweeper.finish()
    elif end == "kill":
        start_sweeps(cluster, sweeper)
        sweeper.process.kill()
        sweeper.process.wait()
    else:
        sweeper.tell("leave")
        assert sweeper.process.wait(timeout=30) == 0
    wait_until_empty(cluster)
    Sweeper(cluster, reserve="40M").finish()


def test_a_reservation_can_be_had_again_the_moment_its_run_ends(make_cluster):
    cluster = make_cluster(cache="64M", donor_size="1G")
    for _ in range(20):
        cluster.run([SWEEPER, 16], input="", reserve="40M")


@pytest.mark.parametrize("donor", ["donor0", "donor1", "donor2"])
def test_any_donor_may_die_midway(cluster, donor):
    sweeper = Sweeper(cluster)
    assert cluster.report_of(donor)["committed_bytes"] > 0
    count = start_sweeps(cluster, sweeper)
    cluster.kill(donor)
    finish_sweeps(sweeper, count)


def test_forked_snapshot_survives_a_donor(cluster):
    sweeper = Sweeper(cluster)
    assert sweeper.ask("spawn") == "ok"
    start_sweeps(cluster, sweeper, 1)
    cluster.kill("donor0")
    assert sweeper.answer() == "ok"
    assert sweeper.ask("fork") == "ok"
    assert len(cluster.partitions()) == 2, "the child saw a wrong byte"
    sweeper.finish()


def test_faults_wait_while_the_host_daemon_is_away(cluster):
    """Absent pages would read as zeros if the daemon held the last userfaultfd."""
    sweeper = Sweeper(cluster)
    count = start_sweeps(cluster, sweeper)
    cluster.kill("host0")
    time.sleep(0.3)
    assert sweeper.process.poll() is None
    cluster.up()
    finish_sweeps(sweeper, count)


def test_discarded_pages_stay_empty_through_restarts_of_the_host_daemon(cluster):
    """A process drops resident pages by itself, even while no daemon runs."""
    sweeper = Sweeper(cluster, 4)
    for delay in range(8):
        sweeper.tell("\n".join(["purge"] * 5))
        assert sweeper.answer() == "ok"
        time.sleep(delay / 300)
        cluster.kill("host0")
        cluster.up()
        assert [sweeper.answer() for _ in range(4)] == ["ok"] * 4
    sweeper.finish()


def test_an_allocators_purges_hold_through_restarts_of_the_host_daemon(cluster):
    command = [BUILD / "tests/programs/behaviour", "--gtest_filter=Reuse.*Threads*", "--gtest_repeat=-1",
               "--gtest_break_on_failure"]
    program = cluster.start(command, limit="8M", env={**os.environ, "QUOTA_BYTES": str(8 * MiB)})
    for delay in range(8):
        assert any("PASSED" in line for line in iter(program.stdout.readline, ""))
        time.sleep(delay / 100)
        cluster.restart("host0")
    for _ in range(2):
        assert any("PASSED" in line for line in iter(program.stdout.readline, ""))


def test_allocation_past_capacity_fails_and_harms_nothing(make_cluster):
    sweeper = Sweeper(make_cluster(cache="16M", donor_size="256M"), 64)
    assert sweeper.ask("grow 1024") == "ENOMEM ENOMEM ENOMEM ENOMEM"
    assert sweeper.ask("grow 4") == "ok ok ok ok"
    assert sweeper.ask("sweep") == "ok"
    sweeper.finish()


def test_fork_fails_if_the_child_cannot_be_backed(make_cluster):
    """Two copies of the heap fit on the donors, and four do not."""
    sweeper = Sweeper(make_cluster(cache="16M", donors=6, donor_size="100M"), 160)
    assert sweeper.ask("fork") == "ENOMEM"
    assert sweeper.ask("sweep") == "ok"
    sweeper.finish()


def test_forking_wins_no_frames(make_cluster):
    cluster = make_cluster(cache="128M", donor_size="1G")
    sweeper = Sweeper(cluster, 64, reserve="16M", limit="32M")
    for _ in range(3):
        assert sweeper.ask("spawn") == "ok"
    assert sweeper.ask("sweep") == "ok"
    partitions = cluster.partitions()
    assert len(partitions) == 4
    assert total(partitions, "reserved_bytes") <= 16 * MiB
    assert total(partitions, "quota_bytes") <= 32 * MiB
    sweeper.finish()


def test_a_thousand_killed_children_leave_nothing_behind(make_cluster):
    cluster = make_cluster(cache="64M", donor_size="2G")
    neighbour = Sweeper(cluster, 64, limit="16M")
    count = start_sweeps(cluster, neighbour)
    command = [BUILD / "tests/programs/behaviour", "--gtest_filter=ManyForks.KilledInMidFault*"]
    storms = [cluster.start(command, limit="8M") for _ in range(4)]
    for storm in storms:
        output = storm.communicate()[0]
        assert storm.returncode == 0, output
    finish_sweeps(neighbour, count)
    wait_until_empty(cluster)


def test_pipelines_keep_pid_and_status(cluster):
    shell = cluster.start(["sh", "-c", f"echo $$; echo sweep | {SWEEPER} 64 | cat; kill -USR1 $$"], attach="at-once")
    assert shell.communicate()[0].split() == [str(shell.pid), "ready", "ok"]
    assert shell.returncode == -signal.SIGUSR1


@needs_root
def test_an_ordinary_user_needs_no_privilege(cluster):
    """Runs copies, since the build may lie in a folder that only root can enter."""
    home = cluster.dir / "installed"
    shutil.copytree(BUILD / "lib", home / "lib", ignore=shutil.ignore_patterns("*.a"))
    (home / "bin").mkdir()
    farfence, *words = cluster.prefix()
    programs = [shutil.copy(program, home / "bin") for program in (farfence, SWEEPER)]
    process = cluster.spawn([*AS_NOBODY, programs[0], *words, programs[1], 64], cwd="/")
    assert process.stdout.readline() == "ready\n"
    assert total(cluster.status()["donors"], "committed_bytes") >= 2 * 64 * MiB
    assert process.communicate("sweep\nfork\n")[0].split() == ["ok", "ok"]
    assert process.returncode == 0


def test_the_leak_sanitizer_can_start_its_tracer(cluster, tmp_path):
    """That is a child which shares memory, made by an inline call."""
    execute(["gcc", "-fsanitize=leak", "-xc", "-", "-o", tmp_path / "program"], input="int main(void) { return 0; }")
    assert cluster.run([tmp_path / "program"]).stderr == ""


def assert_refused(cluster, argv, reason):
    result = cluster.run(argv, check=False, input="", attach="at-once")
    assert result.returncode != 0 and result.stdout == ""
    assert reason in result.stderr


def test_a_static_program_cannot_begin_a_run(cluster):
    assert_refused(cluster, [BUILD / "tests/programs/static_sweeper", 1], "static")


@pytest.mark.parametrize("wrapper", [[], ["env"]], ids=["directly", "by exec"])
def test_a_program_without_libc_is_refused(cluster, wrapper):
    command = [*wrapper, BUILD / "tests/programs/without_libc"]
    execute(command)
    assert_refused(cluster, command, "links no library")


@pytest.mark.parametrize("address, protection, flags, pieces, cause", [
    (0, 7, 0, 300, "writable and executable"),  # As SBCL's heap is.
    (1 << 44, 0, 0x100000, 300, "certain addresses"),  # MAP_FIXED_NOREPLACE, as MongoDB's is.
    (0, 7, 0, 20, None),
    (1 << 44, 0, 0, 300, None)])
def test_much_memory_that_stays_local_is_told_of_once(cluster, address, protection, flags, pieces, cause):
    program = f"""from ctypes import CDLL, c_long
for i in range({pieces}):
    address = {address} and {address} + (i << 21)
    CDLL(None).mmap(*map(c_long, (address, 2 << 20, {protection}, 0x22 | {flags}, -1, 0)))"""
    lines = cluster.run(["/usr/bin/python3", "-c", program]).stderr.splitlines()
    assert [cause in line and "stays local" in line for line in lines] == ([True] if cause else [])


def test_an_inline_exec_stays_in_the_run_and_passes_on_its_signal_mask(cluster):
    command = [INLINE_EXEC, "/bin/grep", "-hE", "^SigBlk|libfarfence-preload", "/proc/self/status", "/proc/self/maps"]
    mask, *libraries = cluster.run(command).stdout.splitlines()
    assert libraries and mask == execute(command).stdout.strip()


@pytest.mark.parametrize("attach", ["late", "at-once"])
def test_a_script_without_an_interpreter_line_goes_to_the_shell(cluster, tmp_path, attach):
    script = tmp_path / "script"
    script.write_text('echo "$1"')
    script.chmod(0o755)
    assert cluster.run([script, "word"], attach=attach).stdout == "word\n"


@needs_root
def test_a_set_uid_program_is_refused(cluster, tmp_path):
    program = shutil.copy(SWEEPER, tmp_path)
    os.chown(program, 65534, 65534)
    os.chmod(program, 0o4755)
    assert_refused(cluster, [program, 1], "set-uid")


@needs_root
@pytest.mark.parametrize("wrapper", [[], ["env"]], ids=["directly", "by exec"])
def test_one_that_gains_nothing_by_it_is_paged(cluster, wrapper, tmp_path):
    """As `su` and `mount` are for root."""
    program = shutil.copy("/bin/dash", tmp_path)
    os.chmod(program, 0o6755)
    assert "farfence-evict" in cluster.run([*wrapper, program, "-c", "cat /proc/$$/task/*/comm; exit"],
                                           attach="at-once").stdout
    os.chown(program, 0, 65534)
    os.chmod(program, 0o6755)
    assert_refused(cluster, [*wrapper, program], "set-gid")
