"""The mixed faults for minutes, under every kind of recorder, on several fleets. Pytest runs this only if it is named.

SOAK_SEEDS="2 3 4" chooses the orders, SOAK_SECONDS how long each lasts, and pytest's -k the fleets.
"""

import itertools
import os
import random
import signal
import time

import pytest

from cgroups import CpuCgroup, made_or_skipped
from containers.test_recorded import boxed_recorder
from engines import Runc
from hosts.test_large_processes import start_large
from hosts.test_successors import replace
from local_cluster import MiB, execute, read_unless_gone, wait_until
from moments import MADVISE, MLOCK2, MUNLOCK, destroy_once_allowed, return_old_store, take_over_during_call
from record import PATIENCE
from runs import ask, next_line, tell
from test_mixed_changes import Fleet, change_keys_and_delete_files
from test_mixed_faults import hinder

SECONDS = float(os.environ.get("SOAK_SECONDS", "100"))
DONOR_MIB = 1024  # So that all the recorders and their forks fit while one donor of four drains.
UNEQUAL = {"donors": 5, "donor_mib": [4096, 2048, 2048, 1024, 512], "domains": list("abbcd")}
FLEETS = {
    "plain": {},
    "roomy": {"donor_mib": 4 * DONOR_MIB},
    "large": {"donor_mib": 64 << 10, "unbacked": True, "large_gib": 4},
    "slow_links": {"link": "500Mbit", "latency": "300us"},
    "small_packets": {"mtu": 1500},
    "unequal_donors": {**UNEQUAL, "watch_room": True},
    # With the first down and the fourth draining, a tenth of the last must back every fork. The rest is for repair.
    "unequal_and_roomy": {**UNEQUAL, "donor_mib": [32768, 16384, 16384, 8192, 4096], "unbacked": True},
    "nearly_full": {"donor_mib": 512, "room_mib": 56},
    "unequal_and_full": {"donors": 5, "donor_mib": [768, 512, 512, 384, 256], "domains": list("abbcd"), "room_mib": 56},
    "small_caches": {"cache": "16M"},
}
TAKEOVERS = itertools.cycle(turn for way in (signal.SIGKILL, signal.SIGUSR2, signal.SIGTERM)
                            for host in ("host0", "host1") for turn in (None, None, (host, way)))

# Raised reservations are warmed, and goals move their runs' limits. Some may be refused.
SHARES = itertools.cycle([
    ("host0", "forking", "--reserve=8M", "--limit=8M"), ("host1", "looking", "--slowdown=50", "--limit=0"),
    ("host1", "steady", "--reserve=8M", "--limit=8M"), ("host0", "forking", "--reserve=2M", "--limit=4M"),
    ("host0", "forking", "--slowdown=20"), ("host1", "steady", "--reserve=2M", "--limit=4M"),
    ("host1", "holding", "--slowdown=100"),
])


def start_recorders(rig):
    allocating = rig.recorder("allocating", host=1, roles="rwsa", reserve=2 * MiB)
    allocating.watch_evictions(2 * MiB)
    return [
        rig.recorder("forking", host=0, plain=True, roles="rwsf", reserve=2 * MiB),
        rig.recorder("moving", host=0, plain=True, roles="vvx", size=MiB, limit=6 * MiB),
        rig.recorder("service", host=0, roles="hhr", size=16 * MiB, reserve=2 * MiB, run_class="latency"),
        rig.recorder("borrowing", host=0, plain=True, roles="bbf", size=8 * MiB, limit=2 * MiB, skip_unchanged=True),
        rig.recorder("unbounded", host=0, roles="hs", limit=0),
        rig.recorder("pinning", host=0, plain=True, roles="iif", size=4 * MiB, limit=MiB),
        rig.recorder("holding", host=1, roles="ooi", size=4 * MiB, limit=MiB, run_class="latency"),
        rig.recorder("spinning", host=1, plain=True, roles="rwf", size=4 * MiB, limit=MiB, run_class="latency",
                     wait="move"),
        rig.recorder("looking", host=1, plain=True, roles="rvx", size=4 * MiB, limit=2 * MiB, run_class="latency",
                     commit="touch", look_ahead=True),
        rig.recorder("littering", host=0, plain=True, roles="lf", size=24 * MiB, limit=10 * MiB, run_class="latency"),
        allocating,
        rig.recorder("steady", host=1, roles="rws", size=16 * MiB, reserve=2 * MiB),
        rig.recorder("sealing", host=1, plain=True, roles="mmx", size=MiB, limit=3 * MiB),
        rig.recorder("tabling", host=0, plain=True, roles="mx", size=MiB, limit=3 * MiB, run_class="latency",
                     commit="touch"),
        rig.recorder("inheriting", host=1, plain=True, roles="f", size=6 * MiB, limit=0),
        rig.recorder("purging", host=1, roles="ppx", size=MiB, limit=2 * MiB, run_class="latency"),
    ]


def await_whole_affinities(recorder):
    """A daemon may have been killed while it moved a thread."""
    def affinities():
        threads = map(int, os.listdir(f"/proc/{recorder.process.pid}/task"))
        return read_unless_gone(threads, os.sched_getaffinity)

    wait_until(lambda: all(cores == os.sched_getaffinity(0) for cores in affinities()), PATIENCE)


def fill_all_but(rig, mib):
    """Leaves batch work about that much room, for which forks and allocations then race."""
    room = rig.recorder("room", host=1, roles="r", size=mib * MiB)
    rig.recorder("ballast", host=1, roles="r", size=1024 * MiB, piece=4 * MiB)
    room.finish()


def disturb(rig, dice, working):
    """Like hinder, with more kinds. Every third begins in the middle of a takeover, if a successor is ready."""
    rig.cli("set", "--host", *next(SHARES), check=False)
    if (takeover := next(TAKEOVERS)) and takeover[0] in rig.hosts and rig.successor(takeover[0]):
        rig.replace_daemon(*takeover)
    kind = dice.choice(["garble", "stop", "drain", *["hinder"] * 6])
    if kind == "garble":
        rig.garble([dice.randrange(most) for most in (64, 256, 1400, 4096, 30000)], percent=5)
        return rig.heal
    if kind == "stop":
        program = dice.choice(working).process
        program.send_signal(signal.SIGSTOP)
        return lambda: program.send_signal(signal.SIGCONT)
    if kind == "drain":
        donor = dice.choice(rig.donors)
        rig.cli("drain", donor, "--no-wait", check=False)  # It may object, or find the donor still starting.
        return lambda: wait_until(lambda: rig.cli("drain", donor, "--cancel", check=False).returncode == 0)
    return hinder(rig, dice)


@pytest.mark.parametrize("fleet", FLEETS)
@pytest.mark.parametrize("seed", map(int, os.environ.get("SOAK_SEEDS", "1").split()))
def test_soak(make_rig, seed, fleet):
    options = {"donors": 4, "donor_mib": DONOR_MIB, "hosts": 2, "polling_cores": 2, **FLEETS[fleet]}
    execute(["ip", "link", "set", "lo", "mtu", options.pop("mtu", 65536)])
    room_mib, watch_room = options.pop("room_mib", None), options.pop("watch_room", False)
    large_gib = options.pop("large_gib", None)
    rig = make_rig(**options)
    large = large_gib and start_large(rig)
    assert not large or ask(large, f"map {large_gib}, write") == "ok"
    if watch_room:
        rig.watch_room()
    working = start_recorders(rig)
    if room_mib:
        fill_all_but(rig, room_mib)
    for recorder in working:
        recorder.do("work")

    dice = random.Random(f"{seed} {fleet}")
    end_at = time.monotonic() + SECONDS
    while time.monotonic() < end_at:
        rig.await_health()
        victim = dice.choice(rig.donors)
        rig.kill(victim)
        if dice.random() < 0.3:  # The others must have room to do without it.
            rig.await_problem("DONOR_DOWN")
            rig.await_two_copies()
        queued = rig.start(["true"], host=rig.donors.index(victim) % 2, reserve_room="8M", wait_for_room="10min")
        rig.start_node(victim, empty=True)
        for _ in range(8):
            if large:
                tell(large, f"map {large_gib}, fork, unmap")
            end = disturb(rig, dice, working)
            time.sleep(dice.uniform(0, 0.3) if dice.random() < 0.95 else 4)  # Now and then past the grace period.
            if dice.random() < 0.5:
                rig.restart(dice.choice(rig.alive()))
            end()
            assert not large or next_line(large) == "ok"
        for recorder in working:
            recorder.await_progress()
            await_whole_affinities(recorder)
        assert room_mib or queued.wait(PATIENCE) == 0
    figures = rig.verify(refusals=watch_room, full=bool(room_mib))
    assert figures["resident_samples"] > 0 and figures["samples_below_reservation"] == 0
    assert figures["evictions"] > 0


@pytest.mark.parametrize("seed", map(int, os.environ.get("SOAK_SEEDS", "1").split()))
def test_soak_with_changes(own_network, make_cluster, seed):
    rig = make_cluster(Fleet, donors=5, donor_mib=DONOR_MIB, hosts=2, polling_cores=2)
    with Runc(rig) as runc:
        working = [recorder.do("work") for recorder in [*start_recorders(rig), boxed_recorder(rig, runc)]]
        dice = random.Random(seed)
        end_at = time.monotonic() + SECONDS
        while time.monotonic() < end_at:
            change_keys_and_delete_files(rig, dice, lambda: disturb(rig, dice, working))
        figures = rig.verify()
    assert figures["resident_samples"] > 0 and figures["samples_below_reservation"] == 0


@pytest.mark.parametrize("seed", map(int, os.environ.get("SOAK_SEEDS", "1").split()))
def test_soak_of_calls_through_takeovers(make_rig, seed):
    """Threads discard and lock pages that donors have. Some are throttled, and some stopped inside a call."""
    rig = make_rig(donors=4, cache="192M")
    service = {"plain": True, "size": MiB, "reserve": 16 * MiB, "limit": 16 * MiB}
    stopped, throttled = (rig.recorder(name, roles="dd", **service) for name in ("stopped", "throttled"))
    rig.recorder("crowded", plain=True, roles="dddddd", size=MiB, limit=8 * MiB, run_class="latency")
    locking = rig.recorder("locking", plain=True, roles="un", limit=8 * MiB, run_class="latency")
    dice = random.Random(seed)
    with made_or_skipped(CpuCgroup, 0.1) as cgroup:
        try:
            cgroup.enter(throttled.process.pid)
            for recorder in rig.running():
                recorder.do("work")
            end_at = time.monotonic() + SECONDS
            while time.monotonic() < end_at:
                way = dice.choice([signal.SIGKILL, signal.SIGUSR2, signal.SIGTERM])
                aim = dice.choice([(stopped, MADVISE), (locking, MLOCK2), (locking, MUNLOCK), None, None])
                take_over_during_call(rig, *aim, way) if aim else replace(rig, way)
                if dice.random() < 0.1:
                    destroy_once_allowed(rig, dice.choice(rig.donors))
                for recorder in rig.running():
                    recorder.await_progress(100, roles="du")  # A locker records too little.
            assert cgroup.periods_throttled() > 0
            rig.verify()
        finally:
            throttled.process.kill()


@pytest.mark.parametrize("seed", map(int, os.environ.get("SOAK_SEEDS", "1").split()))
def test_soak_of_returning_stores(make_rig, seed):
    """A donor returns with an old store beside a cut or a pause, and another is lost as soon as status allows.

    Most recorders rest meanwhile, since their writes would mend what the store lacks.
    """
    rig = make_rig(donors=3, donor_mib=DONOR_MIB)
    resting = [rig.recorder("resting", roles="s", size=mib * MiB, limit=MiB) for mib in (32, 128)]
    rig.recorder("working", plain=True, size=8 * MiB).do("work")
    dice = random.Random(seed)
    end_at = time.monotonic() + SECONDS
    while time.monotonic() < end_at:
        returner, victim = dice.sample(rig.donors, 2)
        rig.pause(returner)
        old = rig.copy_store(returner)
        rig.resume(returner)
        for recorder in resting:
            recorder.do("work").await_progress(recorder.piece // 4096)
            recorder.do("rest")
        rig.await_health()
        return_old_store(rig, dice, returner, old)
        rig.await_health()
        destroy_once_allowed(rig, victim)
        rig.await_health()
        for recorder in resting:
            recorder.do("sweep")
    rig.verify()


def test_forks_are_refused_only_while_unequal_donors_lack_room(make_rig):
    """The soak seldom gets there. The smallest donor must then take every second copy, and stays over its share."""
    rig = make_rig(hosts=2, polling_cores=2, **UNEQUAL)
    rig.watch_room()
    forking, *_ = [recorder.do("work") for recorder in start_recorders(rig)]
    rig.cli("drain", "donor3", "--no-wait")
    rig.kill("donor0")
    wait_until(forking.refusals, PATIENCE)
    rig.start_node("donor0", empty=True)
    rig.await_health()
    rig.await_progress()
    rig.cli("drain", "donor3", "--cancel")
    assert rig.verify(refusals=True)["forks_without_room"] > 0
