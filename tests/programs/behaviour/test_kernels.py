"""Eviction on the kernels, and with the settings, under which a page is not where the kernel says."""

import os
import signal
import sys
import time
from pathlib import Path

import pytest

from local_cluster import BUILD, evictors_of, execute, of_each_thread, wait_until

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="needs root")


@pytest.fixture
def small_cluster(make_cluster):
    return make_cluster(donors=2, donor_size="128M", cache="32M", latency="0", link="0")


@pytest.mark.guest("6.18")
def test_no_page_of_an_uncounted_batch_is_lost(small_cluster):
    assert small_cluster.run([BUILD / "tests/programs/migrated_writer", 15], limit="2M").stdout == "ok\n"


# Two reads wait for the server, and one buffer is then read-only, so that it leaves by a copy. A range that has
# been protected briefly before is not written back at once.
READER = """import ctypes, mmap, os, sys, threading, time
SIZE = 2**14
file, pagemap = os.open(sys.argv[1], os.O_DIRECT), os.open("/proc/self/pagemap", os.O_RDONLY)
buffers = [mmap.mmap(-1, SIZE, mmap.MAP_PRIVATE) for _ in range(2)]
starts = [ctypes.addressof(ctypes.c_char.from_buffer(buffer)) for buffer in buffers]
def protect(protection):
    assert ctypes.CDLL(None).mprotect(ctypes.c_void_p(starts[1]), SIZE, protection) == 0
for _ in range(3):
    buffers[1][:] = b"-" * SIZE
    protect(mmap.PROT_READ)
    protect(mmap.PROT_READ | mmap.PROT_WRITE)
input("opened\\n")
readers = [threading.Thread(target=os.preadv, args=(file, [buffer], 0)) for buffer in buffers]
for reader in readers:
    reader.start()
    while "nfs_file_direct_read" not in open(f"/proc/{reader.native_id}/stack").readline():
        time.sleep(0.01)
protect(mmap.PROT_READ)
while not all(os.pread(pagemap, 8, start >> 9)[7] & 0x40 for start in starts):
    input("reclaim\\n")
other = mmap.mmap(-1, 2**24, mmap.MAP_PRIVATE)
for page in range(2 * 2**12):
    other[page * 1237 * 4096 % len(other)] = 1
print("swept", flush=True)
for reader in readers:
    reader.join()
print([buffer[:].count(b"n") == SIZE for buffer in buffers])
"""
SERVER = "10.9.0.1"
# The kernel's caches are filled by hand, in place of mountd.
MOUNT = f"""
ip address add {SERVER} dev lo
mount -t tmpfs export /srv
head -c 1M /dev/zero | tr '\\0' n > /srv/file
mount -t nfsd nfsd /proc/fs/nfsd
cd /proc/fs/nfsd
echo 10 > nfsv4gracetime; echo -3 > versions; echo tcp 2049 > portlist; echo 2 > threads
cd /proc/net/rpc
echo nfsd {SERVER} 2000000000 reader > auth.unix.ip/channel
echo reader /srv 2000000000 9218 0 0 0 > nfsd.export/channel
printf '%s\\n' 'reader 1 \\x00000000 2000000000 /srv' > nfsd.fh/channel
mount -i -t nfs4 -o vers=4.1,addr={SERVER},clientaddr={SERVER} {SERVER}:/ /mnt
"""


@pytest.mark.guest("6.12", modules=["nfsd", "nfsv4"])
def test_direct_reads_from_nfs_arrive_in_pages_that_were_on_their_way_to_swap(small_cluster):
    execute(["sh", "-ec", "mkswap /dev/vda; swapon /dev/vda" + MOUNT])
    group = Path("/sys/fs/cgroup/reader")
    group.mkdir()
    (group.parent / "cgroup.subtree_control").write_text("+memory")
    reader = small_cluster.spawn(["sh", "-c", f'echo $$ > {group}/cgroup.procs; exec "$@"', "sh",
                                  *small_cluster.prefix(attach="at-once", limit="8M"),
                                  sys.executable, "-c", READER, "/mnt/file"])
    assert reader.stdout.readline() == "opened\n"
    execute(["ip", "address", "delete", f"{SERVER}/32", "dev", "lo"])
    print(file=reader.stdin, flush=True)
    while (line := reader.stdout.readline()) == "reclaim\n":
        execute(["sh", "-c", f"echo 64M > {group}/memory.reclaim"], check=False)  # It has less than that.
        print(file=reader.stdin, flush=True)
    assert line == "swept\n"
    execute(["ip", "address", "add", SERVER, "dev", "lo"])
    assert reader.stdout.readline() == "[True, True]\n", "a read was lost"


# Two reads wait for the server while it forks. One buffer is pressed beside the child, and both after it.
FORKING_READER = """import mmap, os, signal, sys, threading, time
SIZE = 2**14
file = os.open(sys.argv[1], os.O_DIRECT)
other = mmap.mmap(-1, 2**23, mmap.MAP_PRIVATE)
def read_and_fork():
    buffer = mmap.mmap(-1, SIZE, mmap.MAP_PRIVATE)
    reader = threading.Thread(target=os.preadv, args=(file, [buffer], 0))
    reader.start()
    while "nfs_file_direct_read" not in open(f"/proc/{reader.native_id}/stack").readline():
        time.sleep(0.01)
    if (child := os.fork()) == 0:
        os.kill(os.getpid(), signal.SIGSTOP)
    os.waitpid(child, os.WUNTRACED)
    return buffer, reader, child
def press():
    for page in range(2 * 2**11):
        other[page // 2 * 1237 * 4096 % len(other)] = 1
def end(child):
    os.kill(child, signal.SIGKILL)
    os.waitpid(child, 0)
input("opened\\n")
reads = [read_and_fork()]
press()
end(reads[0][2])
reads.append(read_and_fork())
end(reads[1][2])
press()
print("swept", flush=True)
for _, reader, _ in reads:
    reader.join()
print([buffer[:].count(b"n") == SIZE for buffer, _, _ in reads])
"""


@pytest.mark.parametrize("series", [pytest.param(series, marks=pytest.mark.guest(series, modules=["nfsd", "nfsv4"]))
                                    for series in ("6.12", "6.18")])
def test_direct_reads_from_nfs_arrive_in_pages_that_a_fork_has_shared(small_cluster, series):
    execute(["sh", "-ec", MOUNT])
    reader = small_cluster.start([sys.executable, "-c", FORKING_READER, "/mnt/file"], attach="at-once", limit="4M")
    assert reader.stdout.readline() == "opened\n"
    execute(["ip", "address", "delete", f"{SERVER}/32", "dev", "lo"])
    print(file=reader.stdin, flush=True)
    assert reader.stdout.readline() == "swept\n"
    execute(["ip", "address", "add", SERVER, "dev", "lo"])
    assert reader.stdout.readline() == "[True, True]\n", "a read was lost"


REWRITER = """import mmap
memory = mmap.mmap(-1, 16 << 20, mmap.MAP_PRIVATE)
print(flush=True)
while True:
    memory[::4096] = bytes(4096)  # Zeros need no sealing, which is slow here.
"""
POLLER = """import mmap, time
memory = mmap.mmap(-1, 256 << 20, mmap.MAP_PRIVATE)
memory.madvise(mmap.MADV_NOHUGEPAGE)
print(flush=True)
for page in range(0, len(memory), 4096):
    memory[page], later = 1, time.monotonic() + 0.001
    while time.monotonic() < later: pass
"""


@pytest.mark.guest("6.12")
@pytest.mark.known_bug("real-time-thread-stalls-writers", shows="the evictor waited", depends_on_timing=True)
def test_pages_leave_beside_a_real_time_thread_that_never_sleeps(small_cluster):
    writer = small_cluster.start(["taskset", "-c", "0,1", sys.executable, "-c", REWRITER], limit="2M")
    assert writer.stdout.readline()
    poller = small_cluster.spawn(["taskset", "-c", "2", "chrt", "--fifo", "1", sys.executable, "-c", POLLER])
    assert poller.stdout.readline()
    waits = 0
    for _ in range(50):
        time.sleep(0.1)
        is_waiting = any("lru_add_drain_all" in stack for stack in of_each_thread(writer.pid, "stack").values())
        waits = waits + 1 if is_waiting else 0
        assert waits < 6, "the evictor waited for that core for half a second"


def waits_for_locks(pid):
    """Each thread that is in the locks of the test for held pages, with a figure that changes whenever it runs."""
    runs = of_each_thread(pid, "schedstat")
    return {(thread, runs.get(thread)) for thread, stack in of_each_thread(pid, "stack").items()
            if "lru_cache_disable" in stack or "lru_add_drain_all" in stack}


def start_starved_jobs(cluster):
    """Two are starved by their policy, and two by their cgroup. Also returns a writer, and what takes their core."""
    group = Path("/sys/fs/cgroup/idle")
    group.mkdir(exist_ok=True)
    (group.parent / "cgroup.subtree_control").write_text("+cpu")
    (group / "cpu.idle").write_text("1")
    Path("/proc/sys/kernel/sched_autogroup_enabled").write_text("0")
    rewriter = [*cluster.prefix(limit="2M"), "dd", "if=/dev/zero", "of=/dev/null", "bs=12M"]
    humblers = [["chrt", "--idle", "0"], ["sh", "-c", f'echo $$ > {group}/cgroup.procs; exec "$@"', "sh"]] * 2
    jobs = [cluster.spawn(["taskset", "-c", "2", *humbler, *rewriter]) for humbler in humblers]
    writer = cluster.spawn(["taskset", "-c", "0,1", *rewriter])
    for program in [*jobs, writer]:
        wait_until(lambda: waits_for_locks(program.pid), timeout=120, what="changed pages to be tested")
    crowd = cluster.spawn(["taskset", "-c", "2", "sh", "-c", "while :; do :; done & " * 16 + "wait"])
    return jobs, writer, crowd


@pytest.mark.parametrize("kernel", [
    pytest.param("6.12", marks=pytest.mark.guest("6.12")),
    pytest.param("6.18", marks=[
        pytest.mark.guest("6.18"),
        pytest.mark.known_bug("low-priority-job-stalls-a-reserved-service", shows="release the locks",
                              depends_on_timing=True)]),
])
def test_pages_leave_beside_jobs_that_get_no_core(small_cluster, kernel):
    """Each round catches them at another point."""
    jobs, writer, crowd = start_starved_jobs(small_cluster)
    for _ in range(8):
        os.killpg(crowd.pid, signal.SIGCONT)
        time.sleep(0.5)
        waits = waits_for_locks(writer.pid)
        try:
            wait_until(lambda: not waits & waits_for_locks(writer.pid), timeout=3, what="the jobs to release the locks")
        finally:
            os.killpg(crowd.pid, signal.SIGSTOP)
        time.sleep(0.2)
    for job in jobs:
        evictor = int(evictors_of(job.pid)[0].name)
        wait_until(lambda: os.sched_getscheduler(evictor) == os.sched_getscheduler(job.pid), what="the loan to end")


def preempted_in_mbind(jobs):
    """Such threads of theirs, past the locks, each with a figure that changes whenever it runs."""
    found = set()
    for job in jobs:
        runs = of_each_thread(job.pid, "schedstat")
        found |= {(thread, runs.get(thread)) for thread, stack in of_each_thread(job.pid, "stack").items()
                  if "preempt_schedule" in stack and "do_mbind" in stack and "lru_" not in stack}
    return found


@pytest.mark.guest("6.18")
def test_no_starved_evictor_holds_up_the_grace_period_that_a_writer_waits_for(small_cluster):
    jobs, writer, crowd = start_starved_jobs(small_cluster)
    execute(["taskset", "--all-tasks", "--pid", "--cpu-list", "0,1", small_cluster.pid("host0")])
    os.setpriority(os.PRIO_PGRP, crowd.pid, -10)
    for _ in range(12):
        os.killpg(crowd.pid, signal.SIGCONT)
        time.sleep(0.5)
        waits, stuck = waits_for_locks(writer.pid), preempted_in_mbind(jobs)
        try:
            wait_until(lambda: not (waits & waits_for_locks(writer.pid) and stuck & preempted_in_mbind(jobs)),
                       timeout=5, what="the jobs' evictors to get a core")
        finally:
            os.killpg(crowd.pid, signal.SIGSTOP)
        time.sleep(0.2)


def test_a_new_daemon_takes_back_the_priority_that_the_last_one_lent(small_cluster):
    if execute(["chrt", "--fifo", "1", "true"], check=False).returncode != 0:
        pytest.skip("needs real-time priority")
    job = small_cluster.start(["chrt", "--batch", "0", sys.executable, "-c", "input('\\n')"], attach="at-once")
    assert job.stdout.readline()
    evictor = int(evictors_of(job.pid)[0].name)
    small_cluster.kill("host0")
    os.sched_setscheduler(evictor, os.SCHED_FIFO | os.SCHED_RESET_ON_FORK, os.sched_param(1))
    small_cluster.up()
    wait_until(lambda: os.sched_getscheduler(evictor) == os.SCHED_BATCH, what="the loan to end")
