#!/usr/bin/python3
"""Plants bugs one at a time in a scratch copy of the source, and checks that the simulator catches each."""

import shutil
import subprocess
import sys
import tempfile
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
# The first of each kind, and as many as CTest runs.
SEEDS = {1: 500, 400_000_001: 60, 500_000_001: 300, 1_000_000_001: 40, 3_000_000_001: 200, 15_000_000_001: 40,
         15_000_000_082: 4}


@dataclass(frozen=True)
class Edit:
    path: str
    sound: str
    broken: str


OUTBOX = "src/host/paging/evicting/outbox.cpp"
DROPS = "src/host/paging/calls/drops.cpp"
LOADER = "src/host/paging/fetching/plain_loader.cpp"
CLEARING = "src/host/replicas/clearing.cpp"
BUGS = {
    "free a frame after one acknowledgement": [
        Edit(OUTBOX, "if (missing.empty()) {", "if (missing.size() < targets.size()) { missing.clear();"),
    ],
    "an unchanged page is not sent though repair has left it out": [
        Edit("src/host/paging/page_table.cpp", "originals.forget(extent);", ""),
    ],
    "the donor accepts an old version": [
        Edit("src/donor/store/body.cpp", "held; label.version >= version)", "held; label.version == version)"),
    ],
    "the host accepts an old version": [
        Edit(LOADER, " && item.version == context_.table.version(item.tag))", ")"),
        Edit(LOADER, "context_.table.version(page) == version;", "true;"),
    ],
    "count an acknowledgement from a replaced replica": [
        Edit(
            OUTBOX,
            "if (missing.empty()) {",
            "if (slot.version != 0 && std::ranges::count_if(progress_[index].acknowledgements, &Acknowledgement::copy)"
            " >= std::ssize(targets)) { missing.clear(); } if (missing.empty()) {",
        ),
    ],
    "commit without a grant": [
        Edit("src/host/replicas/commitment.cpp", "!map_.write_targets(extent).empty()", "!map_.copies(extent).empty()"),
    ],
    "a new daemon trusts a copy that has missed a write": [
        Edit("src/host/replicas/extent_map.cpp", "  record_.extents[extent].proved_under.store(",
             "  if (hash != 0) record_.extents[extent].proved_under.store("),
    ],
    "a check is recorded under a generation in which it was not made": [
        Edit("src/host/replicas/extent_map.cpp", "if (copy.generation != 0) set_proof(extent, 0);",
             "copy.generation = view()[copy.donor()].generation; record_check(extent);"),
    ],
    "zeros are mapped writable before they have room": [
        Edit("src/host/paging/plain_context.h", "is_writable(page) && committed(page)", "is_writable(page)"),
    ],
    "a page that its process discarded keeps its version": [
        Edit(DROPS, "table_.set_version(page, 0);", ""),
    ],
    "the daemon does not wait for the process's turn to end": [
        Edit(DROPS, "|| turn != Turn::process", "|| true"),
    ],
    "a new daemon calls a page dirty, and leaves it protected": [
        Edit("src/host/paging/partition/rebuild.cpp", "guard_dirty(core.context, page);", ""),
    ],
    "a returning host calls pages lost before it has looked for rescues": [
        Edit("src/host/fleet/host_copies.cpp", "return complete && !blind_spell_.lasts() ? census : 0;",
             "return census;"),
    ],
    "a host that was paused frees a copy on old word of the others": [
        Edit("src/host/replicas/surplus.cpp", "if (!map.written(extent)) return fleet.copies.release(copy);",
             "if (map.committed(extent)) return fleet.copies.release(copy);"),
    ],
    "a host takes a restarted donor's word for its copies": [
        Edit("src/host/replicas/audits.cpp", "|| digest != result.digest)",
             "|| (depth == Depth::pages && digest != result.digest))"),
    ],
    "donors stand back for any host that they hear": [
        Edit("src/donor/host_progress.h", "if (unsafe_extents == 0 ||", "if (true ||"),
    ],
    "donors offer their pages to one taker only": [
        Edit("src/donor/rescuer.cpp", "if (!in_vain && !none_to_fill) return", "if (!none_to_fill) return"),
    ],
    "a write goes on at two copies though a third place could be had": [
        Edit("src/host/replicas/extent_map.cpp", "sets_->making_do.contains(extent) ?", "committed(extent) ?"),
    ],
    "donors keep two copies of every extent": [
        Edit("src/donor/rescuer.cpp", "equal.size() >= wire::copies_wanted(own.ticket)", "equal.size() >= 2"),
    ],
    "a host that has two copies gives up a third that it cannot reach": [
        Edit("src/host/replicas/surplus.cpp", "(kept.size() == map.wanted() ||", "(true ||"),
    ],
    "no copy moves to make room": [Edit(CLEARING, "(may_move || may_yield)", "((may_move && false) || may_yield)")],
    "no third copy gives up its room": [Edit(CLEARING, "partners.size() >= kLeastCopies &&", "false &&")],
    "a host frees every rescue that it finds": [
        Edit("src/host/fleet/host_copies.cpp", "found.copy >= 2 * wire::kFirstRescue",
             "wire::is_rescue(found.copy)"),
    ],
    "the daemon serves a write that the process holds": [
        Edit("src/host/paging/fetching/faults.cpp", "else if (leave_to_process(fault)) {", "else if (false) {"),
    ],
    "a parent's pages become dirty before its child has adopted them": [
        Edit("src/channel/channel.h", "(forking || ", "(false || "),
    ],
    "a parent's dirty pages leave before its child has adopted them": [
        Edit("src/host/paging/calls/calls.cpp", "fork) || context_.channel.holds.forking;", "fork);"),
    ],
    "a child's versions do not follow its parent's while they are copied": [
        Edit("src/host/paging/page_table.cpp", "if (page >= copied_) return;", "if (true) return;"),
    ],
    "a new daemon takes a page that is shown from the outbox for clean": [
        Edit("src/host/paging/partition/rebuild.cpp", "if (!dirty) return core.outbox.show(page);", ""),
    ],
}


def simulate(tree: Path) -> list[str]:
    """Builds the simulator, and returns its line for each seed that broke a promise."""
    subprocess.run(["ninja", "-C", tree / "build", "simulator"], check=True, stdout=subprocess.DEVNULL)
    commands = [[tree / "build/tests/simulator", str(first), str(count)] for first, count in SEEDS.items()]
    output = "".join(subprocess.run(command, stdout=subprocess.PIPE, text=True).stdout for command in commands)
    return sorted({line for line in output.splitlines() if line.startswith("seed ")}, key=output.index)


def is_caught(tree: Path, name: str, edits: list[Edit]) -> bool:
    originals = {edit.path: (tree / edit.path).read_text() for edit in edits}
    for edit in edits:
        source = (tree / edit.path).read_text()
        if source.count(edit.sound) != 1:
            sys.exit(f"cannot plant '{name}': {edit.path} does not have `{edit.sound}` exactly once")
        (tree / edit.path).write_text(source.replace(edit.sound, edit.broken))
    failures = simulate(tree)
    for path, source in originals.items():
        (tree / path).write_text(source)
    print(f"{name}: caught by {len(failures)} of {sum(SEEDS.values())} seeds", *failures[:1], sep="\n    ", flush=True)
    # A crash suggests that the edit no longer fits the code, and shows nothing about the checks.
    return any(not line.endswith("crashed") for line in failures)


def main() -> int:
    with tempfile.TemporaryDirectory() as scratch:
        tree = Path(scratch) / "farfence"
        shutil.copytree(ROOT, tree, ignore=shutil.ignore_patterns("build", ".git"))
        subprocess.run(["cmake", "-GNinja", "-S", tree, "-B", tree / "build"], check=True, stdout=subprocess.DEVNULL)
        if failures := simulate(tree):
            sys.exit(f"the simulator fails with no bug planted: {failures[0]}")
        return 0 if all([is_caught(tree, name, edits) for name, edits in BUGS.items()]) else 1


if __name__ == "__main__":
    sys.exit(main())
