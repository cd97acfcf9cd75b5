"""Real programs, each defined once for any size.

A job holds at least `trial.mib` of memory, and returns text that is the same on every correct run.
"""

import hashlib
import random
import re
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass, replace
from pathlib import Path

import redis

HERE = Path(__file__).parent
MIB = 1 << 20


@dataclass
class Trial:
    """One run of a job."""

    mib: int
    directory: Path  # Shared by the trials of one job and size, so that inputs are made once.
    prefix: list[str]  # `farfence run ... --`, or nothing.
    timeout: float
    seconds: float = 0  # Spent in the program under test.

    @contextmanager
    def running(self, *command: object) -> Iterator["subprocess.Popen[bytes]"]:
        """Starts the program under test, and afterwards requires it to succeed."""
        started = time.monotonic()
        arguments = ["timeout", "-sKILL", str(self.timeout), *self.prefix, *map(str, command)]
        process = subprocess.Popen(arguments, cwd=self.directory, stdout=subprocess.PIPE)
        try:
            yield process
            process.communicate()
        finally:
            process.terminate()  # If it still runs, `timeout` passes this on to the whole group.
            self.seconds = time.monotonic() - started
            if self.seconds >= self.timeout:
                raise subprocess.TimeoutExpired(arguments, self.timeout)
        if process.returncode != 0:
            raise subprocess.CalledProcessError(process.returncode, arguments)

    def output_of(self, *command: object) -> bytes:
        with self.running(*command) as process:
            assert process.stdout is not None
            return process.stdout.read()


def digest(output: bytes) -> str:
    assert output, "the program printed nothing"
    return hashlib.sha256(output).hexdigest()


def igraph(trial: Trial) -> str:
    graph = trial.directory / "graph"
    if not graph.exists():
        flags = subprocess.check_output(["pkg-config", "--cflags", "--libs", "igraph"], text=True).split()
        subprocess.run(["g++", "-O2", "-o", graph, HERE / "graph.cpp", *flags], check=True)
    # With several threads, PageRank's sums differ from run to run.
    return digest(trial.output_of("env", "OMP_NUM_THREADS=1", graph, trial.mib))


def numpy(trial: Trial) -> str:
    return digest(trial.output_of("env", "OPENBLAS_NUM_THREADS=1", sys.executable, HERE / "arrays.py", trial.mib))


def jvm(trial: Trial) -> str:
    if not (trial.directory / "Churn.class").exists():
        subprocess.run(["javac", "-d", trial.directory, HERE / "Churn.java"], check=True)
    options = [f"-Xmx{trial.mib}m", "-XX:+UseG1GC", "-XX:ActiveProcessorCount=2"]
    return digest(trial.output_of("java", *options, "Churn", trial.mib))


def sort(trial: Trial) -> str:
    line_bytes = 4000
    lines = trial.directory / "lines"
    if not lines.exists():
        generator = random.Random(1)
        with lines.open("w") as file:
            for _ in range(trial.mib * MIB // line_bytes):
                print(generator.randbytes(line_bytes // 2).hex(), file=file)
    buffer = f"--buffer-size={2 * trial.mib}M"
    return digest(trial.output_of("sh", "-c", f"LC_ALL=C sort --parallel=2 {buffer} lines | cksum"))


def sqlite(trial: Trial) -> str:
    script = (HERE / "orders.sql").read_text().replace("@rows", str(trial.mib * 1024))
    return digest(trial.output_of("sqlite3", "-bail", ":memory:", f"\n{script}"))


def fio(trial: Trial) -> str:
    """Sixteen threads write and verify with direct I/O; their buffers together are the job's memory."""
    threads, depth = 16, 4
    share = 2 * trial.mib * MIB // threads
    trial.output_of(
        *"fio --filename=blocks --direct=1 --thread --ioengine=libaio --rw=randwrite".split(),
        *"--verify=pattern --verify_fatal=1 --verify_state_save=0".split(),
        f"--iodepth={depth}",
        f"--bs={trial.mib * MIB // threads // depth}",
        f"--size={share}",
        # Not --numjobs: in fio 3.39 such threads share their pattern, and overwrite each other's offset in it.
        *(word for job in range(threads)
          for word in (f"--name=direct{job}", f"--offset={job * share}", "--verify_pattern=0xfa12%o")),
    )
    blocks = trial.directory / "blocks"
    checksum = subprocess.check_output(["cksum", blocks], text=True)
    blocks.unlink()
    return checksum


def stress_ng(trial: Trial, *stressors: str) -> str:
    """stress-ng checks its own memory. With --oomable it does not restart a worker that was killed."""
    mib = trial.mib
    options = {
        "vm": f"2 --vm-bytes {mib}M --vm-method flip --vm-ops {mib * 300}",  # Past one verified pass.
        "mmap": f"1 --mmap-bytes {mib}M --mmap-mprotect --mmap-ops 1",
        "mremap": f"1 --mremap-bytes {mib}M --mremap-ops 2",
        "malloc": f"1 --malloc-touch --malloc-max {mib * 64} --malloc-ops {mib * 128}",
        "fork": f"1 --fork-ops {mib * 2}",
    }
    chosen = " ".join(f"--{name} {options[name]}" for name in stressors)
    command = f"stress-ng --verify --oomable --seed 1 --metrics-brief --stdout {chosen}"
    report = trial.output_of(*command.split()).decode()
    assert " successful run completed" in report and "fail" not in report.replace("failed: 0", ""), report
    worked = re.findall(r"metrc: \[\d+\] (\w+) +[1-9]\d* ", report)
    assert sorted(worked) == sorted(stressors), report
    return " ".join(worked)


REDIS_VALUE_BYTES = 4000


def redis_command(trial: Trial) -> list[str]:
    options = "--port 0 --unixsocket redis.sock --enable-debug-command yes --logfile redis.log"
    return ["redis-server", *options.split(), "--save", "", "--dir", str(trial.directory)]


def wait_until(condition: Callable[[], object], server: "subprocess.Popen[bytes]") -> None:
    while not condition():
        assert server.poll() is None, "Redis has ended"
        time.sleep(0.005)


@contextmanager
def redis_client(trial: Trial, server: "subprocess.Popen[bytes]") -> Iterator[redis.Redis]:
    client = redis.Redis(unix_socket_path=str(trial.directory / "redis.sock"))

    def answers() -> object:
        with suppress(redis.ConnectionError):  # Also raised while it loads a dump.
            return client.ping()
        return False

    wait_until(answers, server)
    yield client
    client.shutdown(nosave=True)


def update_keys(client: redis.Redis, keys: int, generator: random.Random) -> None:
    for _ in range(keys // 400):
        batch = client.pipeline(transaction=False)
        for _ in range(100):
            key = f"key:{int(keys * generator.random() ** 3)}"
            batch.setrange(key, generator.randrange(REDIS_VALUE_BYTES - 16), generator.randbytes(16))
        batch.execute()


def redis_bgsave(trial: Trial) -> str:
    """Saves while updates go on. The dump, loaded natively, must be the data as of the fork."""
    keys = trial.mib * MIB // REDIS_VALUE_BYTES
    generator = random.Random(1)
    dump = trial.directory / "dump.rdb"
    dump.unlink(missing_ok=True)
    with trial.running(*redis_command(trial)) as server, redis_client(trial, server) as client:
        client.execute_command("DEBUG", "POPULATE", keys, "key", REDIS_VALUE_BYTES)
        update_keys(client, keys, generator)
        at_fork = client.execute_command("DEBUG", "DIGEST")
        client.bgsave()
        update_keys(client, keys, generator)
        wait_until(lambda: not client.info("persistence")["rdb_bgsave_in_progress"], server)
        at_end = client.execute_command("DEBUG", "DIGEST")
    native = replace(trial, prefix=[])
    with native.running(*redis_command(trial)) as server, redis_client(trial, server) as client:
        assert client.execute_command("DEBUG", "DIGEST") == at_fork, "the dump is not the data at the fork"
    return f"{at_fork} {at_end}"


@dataclass(frozen=True)
class Job:
    name: str
    run: Callable[[Trial], str]
    quick_mib: int
    full_mib: int


JOBS = [
    Job("igraph", igraph, 32, 2048),
    Job("redis", redis_bgsave, 32, 256),
    Job("numpy", numpy, 64, 1024),
    Job("jvm", jvm, 64, 512),
    Job("sort", sort, 32, 512),
    Job("sqlite", sqlite, 32, 512),
    Job("fio", fio, 64, 256),
    Job("stress-ng-vm", lambda trial: stress_ng(trial, "vm"), 24, 512),
    Job("stress-ng-mmap", lambda trial: stress_ng(trial, "mmap"), 8, 64),
    Job("stress-ng-mremap", lambda trial: stress_ng(trial, "mremap"), 16, 256),
    Job("stress-ng-malloc", lambda trial: stress_ng(trial, "malloc"), 16, 128),
    # Alone, the fork stressor has too little memory to page.
    Job("stress-ng-fork", lambda trial: stress_ng(trial, "fork", "vm"), 32, 256),
]
