#!/usr/bin/python3
"""Plants bugs one at a time in a scratch copy of the source, and checks that the simulator catches each."""

import shutil
import subprocess
import sys
import tempfile
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
SEEDS = 500  # As many as CTest runs.


@dataclass(frozen=True)
class Bug:
    name: str
    path: str
    sound: str
    broken: str


BUGS = [
    Bug(
        "free a frame after one acknowledgement",
        "src/host/paging/outbox.cpp",
        "if (missing.empty()) {",
        "if (missing.size() < targets.size()) { missing.clear();",
    ),
    Bug(
        "the donor accepts an old version",
        "src/donor/store/body.cpp",
        "label.version >= version &&",
        "label.version == version &&",
    ),
    Bug(
        "the host accepts an old version",
        "src/host/paging/loader_delivery.cpp",
        "} else if (item.version == context_.table.version(item.tag)) {",
        "} else { context_.table.set_version(item.tag, item.version);",
    ),
    Bug(
        "count an acknowledgement from a replaced replica",
        "src/host/paging/outbox.cpp",
        "if (missing.empty()) {",
        "if (slot.acknowledgements.size() >= targets.size()) missing.clear(); if (missing.empty()) {",
    ),
    Bug(
        "commit without a grant",
        "src/host/replicas/commitment.cpp",
        "return !map_.write_targets(extent).empty();",
        "return !map_.copies(extent).empty();",
    ),
]


def simulate(tree: Path) -> list[str]:
    """Builds the simulator, and returns its line for each seed that broke a promise."""
    subprocess.run(["ninja", "-C", tree / "build", "simulator"], check=True, stdout=subprocess.DEVNULL)
    command = [str(tree / "build/tests/simulator"), "1", str(SEEDS)]
    output = subprocess.run(command, stdout=subprocess.PIPE, text=True).stdout
    return sorted({line for line in output.splitlines() if line.startswith("seed ")}, key=output.index)


def is_caught(tree: Path, bug: Bug) -> bool:
    file = tree / bug.path
    source = file.read_text()
    if source.count(bug.sound) != 1:
        sys.exit(f"cannot plant '{bug.name}': {bug.path} does not have `{bug.sound}` exactly once")
    file.write_text(source.replace(bug.sound, bug.broken))
    failures = simulate(tree)
    file.write_text(source)
    print(f"{bug.name}: caught by {len(failures)} of {SEEDS} seeds", *failures[:1], sep="\n    ", flush=True)
    return bool(failures)


def main() -> int:
    with tempfile.TemporaryDirectory() as scratch:
        tree = Path(scratch) / "farfence"
        shutil.copytree(ROOT, tree, ignore=shutil.ignore_patterns("build", ".git"))
        subprocess.run(["cmake", "-GNinja", "-S", tree, "-B", tree / "build"], check=True, stdout=subprocess.DEVNULL)
        if failures := simulate(tree):
            sys.exit(f"the simulator fails with no bug planted: {failures[0]}")
        return 0 if all([is_caught(tree, bug) for bug in BUGS]) else 1


if __name__ == "__main__":
    sys.exit(main())
