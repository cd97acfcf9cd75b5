#!/usr/bin/python3
"""check.py [COMMIT]

Lints and tests what differs from that commit, or from HEAD, on the finished build. It is a first look that takes a few
minutes, and no substitute for `make test`.
"""

import os
import subprocess
import sys
from pathlib import Path

# The tests on real clusters that a change to each folder is most likely to break.
NEAREST_TESTS = {
    "src/admin": ["tests/system/test_operators.py", "tests/faults/reports"],
    "src/bench": ["tests/system/test_bench.py"],
    "src/channel": ["tests/system/test_layouts.py", "tests/faults/calls"],
    "src/cli": ["tests/system", "tests/faults/reports"],
    "src/client": ["tests/programs/behaviour", "tests/faults/calls"],
    "src/crypto": ["tests/faults/network", "tests/faults/stores"],
    "src/donor": ["tests/faults/donors", "tests/faults/stores"],
    "src/host/cache": ["tests/faults/cache"],
    "src/host/daemon": ["tests/system", "tests/faults/hosts"],
    "src/host/fleet": ["tests/faults/donors", "tests/faults/repair"],
    "src/host/link": ["tests/faults/network"],
    "src/host/paging": ["tests/faults/calls"],
    "src/host/pools": ["tests/faults/hosts"],
    "src/host/replicas": ["tests/faults/repair", "tests/faults/sharing"],
    "src/host/state": ["tests/system/test_layouts.py", "tests/faults/hosts"],
    "src/members": ["tests/faults/reports", "tests/faults/repair"],
    "src/net": ["tests/faults/network"],
    "src/wire": ["tests/system/test_layouts.py", "tests/faults/network"],
    "packaging": ["tests/system/test_package.py"],
    "python": ["tests/system/test_python.py"],
    "README.md": ["tests/system/test_sources.py"],
}
CORES = len(os.sched_getaffinity(0))
LONGEST_SECONDS = 20


def git(*words: str) -> list[str]:
    return subprocess.check_output(["git", *words], text=True).splitlines()


def passes(*command: str) -> bool:
    print("==", *command[:8], flush=True)
    return subprocess.run(command).returncode in (0, 5)  # The latter is pytest's when it has nothing to run.


def main() -> bool:
    os.chdir(Path(__file__).parents[1])
    changed = git("diff", "--name-only", "--diff-filter=d", (sys.argv[1:] or ["HEAD"])[0])
    changed += git("ls-files", "--others", "--exclude-standard")
    if not changed:
        print("Nothing has changed")
        return True

    # clang-tidy reads a header with its own source.
    sources = [path.removesuffix(".h") + ".cpp" for path in changed if path.endswith(".h")]
    lint = subprocess.Popen(["scripts/lint", *changed, *sources])
    verdicts = []
    if any(path.endswith((".cpp", ".h")) for path in changed):
        verdicts.append(passes("ctest", "--test-dir", "build", "--output-on-failure", "--progress",
                               f"--parallel={CORES}", "--label-regex", "unit"))
    verdicts.append(lint.wait() == 0)

    pytest = [sys.executable, "-m", "pytest", "--quiet", "--ignore=tests/guest", f"--numprocesses={max(2, CORES // 2)}"]
    if own := [path for path in changed if Path(path).match("test_*.py") and not path.startswith("tests/guest")]:
        verdicts.append(passes(*pytest, *own))
    if near := {tests for folder, all_tests in NEAREST_TESTS.items() for tests in all_tests
                if any(Path(path).is_relative_to(folder) for path in changed)}:
        verdicts.append(passes(*pytest, "-m", "not timed and not guest", f"--longest={LONGEST_SECONDS}", *near))
    return all(verdicts)


sys.exit(0 if main() else 1)
