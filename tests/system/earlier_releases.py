#!/usr/bin/python3
"""The releases that this one works with, built from the project's history. As a program, it builds them all."""

import fcntl
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor

from local_cluster import CACHE, ROOT

COMMITS = {"0.6.1": "6bac9ee0", "0.7.0": "7efb2347"}


def is_in_history(release):
    """It is not in a source archive, or a shallow clone."""
    return subprocess.run(["git", "-C", ROOT, "cat-file", "-e", COMMITS[release]], capture_output=True).returncode == 0


def build(release):
    """Returns the folder that has its bin and lib. It is made once for all of a user's checkouts."""
    source = CACHE / f"release-{release}"
    CACHE.mkdir(parents=True, exist_ok=True)
    with open(CACHE / f"release-{release}.lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not (source / "done").exists():
            shutil.rmtree(source, ignore_errors=True)
            source.mkdir()
            archive = subprocess.run(["git", "-C", ROOT, "archive", COMMITS[release]], capture_output=True, check=True)
            subprocess.run(["tar", "-xC", source], input=archive.stdout, check=True)
            quickly = "-DCMAKE_CXX_FLAGS_RELWITHDEBINFO=-O1 -DNDEBUG -w"
            subprocess.run(["cmake", "-GNinja", "-Bbuild", "--log-level=WARNING", quickly], cwd=source, check=True)
            subprocess.run(["cmake", "--build", "build", "--target", "product"], cwd=source, check=True)
            (source / "done").touch()
    return source / "build"


if __name__ == "__main__":
    with ThreadPoolExecutor() as pool:
        print(*pool.map(build, filter(is_in_history, COMMITS)), sep="\n")
