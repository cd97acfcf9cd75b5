"""Runs a job in far memory while watching it page."""

from concurrent.futures import ThreadPoolExecutor, wait
from dataclasses import dataclass, replace

from jobs import Job, Trial
from local_cluster import Cluster


@dataclass
class Outcome:
    output: str = ""
    seconds: float = 0
    misses: int = 0  # Sampled, so a process's last few are not counted.
    peak_resident_bytes: int = 0
    misses_at_kill: int | None = None


def run_far(job: Job, native: Trial, cluster: Cluster, limit: int | None, kill_at_misses: int | None = None,
            sample_seconds: float = 0.02) -> Outcome:
    """Repeats the native trial. The fullest donor is killed once the job has missed `kill_at_misses` times."""
    trial = replace(native, prefix=cluster.prefix(name=job.name, limit=limit), seconds=0)
    outcome = Outcome()
    misses: dict[int, int] = {}

    def sample() -> None:
        partitions = cluster.partitions(job.name)
        misses.update((partition["pid"], partition["misses"]) for partition in partitions)
        outcome.misses = sum(misses.values())
        resident_bytes = sum(partition["resident_bytes"] for partition in partitions)
        outcome.peak_resident_bytes = max(outcome.peak_resident_bytes, resident_bytes)

    with ThreadPoolExecutor(1) as pool:
        running = pool.submit(job.run, trial)
        while not wait([running], sample_seconds).done:
            sample()
            if kill_at_misses is not None and outcome.misses >= kill_at_misses:
                cluster.kill(max(cluster.status()["donors"], key=lambda donor: donor["committed_bytes"])["name"])
                sample()  # The job has gone on meanwhile.
                outcome.misses_at_kill, kill_at_misses = outcome.misses, None
    return replace(outcome, output=running.result(), seconds=trial.seconds)
