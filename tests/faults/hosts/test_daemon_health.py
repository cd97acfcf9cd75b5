"""The host daemon keeps to its own memory, lets a hang show, and finds a place in a fleet with a long history."""

import ctypes
import os
import random
import signal

import pytest

import store
from actors import Actor
from fleets import holds_within, loads
from local_cluster import wait_until
from lost_cores import stopped, threads_named
from record import CLIENTS, PATIENCE
from runs import restart_host
from service_manager import ServiceManager

OWNER_BYTES = 256
PLACES_OF_OWNERS = range(store.OWNERS, store.COPY_RECORDS, OWNER_BYTES)


def test_it_reads_only_its_own_memory_after_a_pause_in_which_a_new_donor_took_its_rescues(make_rig):
    rig = make_rig(donor_mib=2048, unbacked=True, cache="128M")
    rig.wrap("host0", ["taskset", "--cpu-list", max(os.sched_getaffinity(0)),
                       "env", f"LD_PRELOAD={CLIENTS}/libguarded_heap.so"])
    restart_host(rig, polling_cores=0)
    jobs = [Actor(rig, "job", "fill 4", copies=3, limit="1M", attach="at-once") for _ in range(24)]
    rig.pause("host0")
    rig.kill("donor0")
    newcomer = rig.add_donor(2048)
    wait_until(lambda: loads(rig)[newcomer] >= 4 * len(jobs), PATIENCE)
    for job in jobs:
        job.tell("write")
    rig.resume("host0")
    assert not holds_within(3, lambda: rig.daemon("host0").poll() == -signal.SIGSEGV), "it read beyond a block"
    assert all(job.answer() == 0 for job in jobs)


@pytest.mark.parametrize("node, threads", [
    ("host0", "urgent"), ("host0", "bulk"), ("host0", "standby"),
    ("donor0", "donor-control"), ("donor0", "donor-urgent"), ("donor0", "donor-bulk")])
def test_a_daemon_reports_to_the_watchdog_only_while_no_thread_hangs(make_rig, node, threads):
    rig = make_rig(donors=2, donor_mib=128)
    with ServiceManager(rig.dir / "notify") as manager:
        def reports_within(seconds):
            before = manager.watchdog_reports
            return holds_within(seconds, lambda: manager.watchdog_reports > before)

        rig.wrap(node, manager.prefix)
        rig.restart(node)
        rig.await_health()
        job = Actor(rig, "job", "fill 32", "read", limit="4M")
        wait_until(lambda: manager.watchdog_reports > 3, PATIENCE, what="an idle daemon to go on reporting")
        with stopped(threads_named(rig.pid(node), threads)) as count:
            assert count
            before_the_hang = manager.watchdog_reports
            job.tell("read")
            while reports_within(3):  # It reports once a second at most, so a busy machine cannot raise the count.
                assert manager.watchdog_reports - before_the_hang <= 6, "it still reports that it is well"
        assert reports_within(PATIENCE)
        assert job.answer() == 0


def owners_in(path):
    with open(path, "rb") as file:
        records = [os.pread(file.fileno(), OWNER_BYTES, place) for place in PLACES_OF_OWNERS]
    return [record for record in records if any(record[-8:])]


def multiply_owner(path):
    """Fills a stopped store's table with hosts like its only one, each with a key and a home of its own."""
    xxh3 = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
    xxh3.argtypes, xxh3.restype = (ctypes.c_char_p, ctypes.c_size_t), ctypes.c_uint64
    dice = random.Random(1)
    with open(path, "r+b") as file:
        for record in owners_in(path):
            for place in PLACES_OF_OWNERS:
                fields = dice.randbytes(32) + record[32:96] + dice.randbytes(8) + record[104:-8]
                os.pwrite(file.fileno(), fields + (xxh3(fields, len(fields)) | 1 << 63).to_bytes(8, "little"), place)


def test_a_new_host_joins_after_thousands_have_been_shut_down_for_good(make_rig):
    """Really replacing so many takes minutes, so what one has left in the stores is multiplied."""
    rig = make_rig(donors=2, donor_mib=64)
    rig._stop_sampling()  # One status takes a minute with so many silent hosts.
    rig.kill("host0", signal_number=signal.SIGUSR1)
    rig.kill(*rig.donors, signal_number=signal.SIGTERM)
    for donor in rig.donors:
        multiply_owner(rig.store(donor))
        rig.revive(donor)
    wait_until(lambda: all(len(owners_in(rig.store(donor))) < 4000 for donor in rig.donors), PATIENCE)
    rig.add_host(cache="64M")
    wait_until(lambda: "listens on" in rig.logs()["host1"], PATIENCE)
    Actor(rig, "job", "fill 16", "read", host=1)
