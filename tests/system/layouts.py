#!/usr/bin/python3
"""Reads the layouts of the formats from the compiler, and compares two releases'.

Run it to record this release's in tests/system/layouts, once they are final.
"""

import json
import re
import subprocess
import tempfile
from pathlib import Path

HERE = Path(__file__).resolve().parent
SOURCE = HERE.parents[1] / "src"
RECORDS = HERE / "layouts"

# The files that define the formats, and which of their types and constants belong to one. So does any type inside.
FILES = ["wire/*.h", "net/envelope.h", "net/handshake.h", "net/link_gauge.h", "channel/*.h",
         "client/attachment.h", "client/preload/environment.cpp", "client/traps/call_filter.cpp",
         "host/state/records.h", "host/state/run_file.h", "host/state/succession.cpp", "donor/store/layout.h"]
NAMESPACES = r"(wire|channel|donor::layout)::(?!Reader|Writer|kFeatures$|kLeastFeatures$|kEarliestRelease$)\w+"
NAMES = ["net::QueueEcho", "net::Envelope", "net::Handshake", "net::kProtocolVersion",
         "channel::Previews::Slot::kCopying", "channel::Previews::Slot::kCopied", "channel::Previews::Slot::kAbandoned",
         "host::HostRecord", "host::PartitionRecord", "host::RunRecord", "host::LastStart", "host::kStateFormat",
         "host::kLostVersion", "host::kLostMark", "host::kGroupExtents",
         "client::Run", "client::Probe", "client::kProbesAnswer", "client::kCountsOrigin", "client::kTrapTag",
         "client::kOwnCallMark", "client::kWindowAddress", "client::kWindowBytes", "client::kLowCodeEnd",
         "client::kLegacyLayoutAddress", "client::kLegacyLayoutBytes"]
# These are sent with no length. Any struct that has spare room keeps its size too.
FIXED_SIZE = ["wire::Run", "wire::SealedPage", "net::QueueEcho", "client::Run"]
# These may change in any way, but only with their numbers. Copies of the library in one process share an attachment.
NUMBERED = {"donor::layout::": "donor::layout::kFormatVersion", "attachment": "attachment's suffix"}


def release_of(source=SOURCE):
    return re.search(r'kRelease = "(.+)"', (source / "base/release.h").read_text())[1]


def read(source=SOURCE):
    """By name: a constant's value, an enum's values, or a struct's size and its members' [offset, size, shape]."""
    includes = "".join(f'#include "{path}"\n' for pattern in FILES for path in sorted(source.glob(pattern)))
    with tempfile.NamedTemporaryFile(suffix=".o") as compiled:
        subprocess.run(["g++", "-std=c++20", "-g", "-fno-eliminate-unused-debug-types", "-w", f"-I{source}",
                        f"-I{SOURCE.parent}/include", "-xc++", "-c", "-", "-o", compiled.name],
                       input=includes, text=True, check=True)
        wanted = "|".join([NAMESPACES, *NAMES])
        shown = subprocess.run(["gdb", "-nx", "-batch", "-ex", f"python WANTED = {wanted!r}", "-x",
                                HERE / "layouts_in_gdb.py", compiled.name], stdout=subprocess.PIPE, check=True)
    layouts = json.loads(shown.stdout)
    assert not set(NAMES) - set(layouts), f"{set(NAMES) - set(layouts)} have moved: update {__file__}"
    return layouts


def breaks(earlier, later):
    """Names each change that is not an addition."""
    for name, old in earlier.items():
        new = later.get(name)
        if number := next((NUMBERED[prefix] for prefix in NUMBERED if name.startswith(prefix)), None):
            if new != old and later[number] <= earlier[number]:
                yield f"{name} has changed, so raise {number}"
        elif new is None:
            yield f"{name} is gone"
        elif isinstance(old, int):
            if new != old:
                yield f"{name} was {old}"
        elif "values" in old:
            yield from enum_breaks(name, old, new)
        else:
            yield from struct_breaks(name, old, new)


def enum_breaks(name, old, new):
    if new["size"] != old["size"]:
        yield f"{name} had {old['size']} bytes"
    for label, value in old["values"].items():
        if new["values"].get(label) != value:
            yield f"{name}::{label} was {value}"


def struct_breaks(name, old, new):
    if new["size"] != old["size"] and (name in FIXED_SIZE or "spare" in old["members"]):
        yield f"{name} had {old['size']} bytes"
    for member, (offset, _, shape) in old["members"].items():
        now = new["members"].get(member)
        if member != "spare" and (now is None or (now[0], now[2]) != (offset, shape)):
            yield f"{name}::{member} was {shape} at byte {offset}"
    for member in new["members"].keys() - old["members"].keys():
        if not was_zero(old, new["members"][member][0]):
            yield f"{name}::{member} lies in padding, which an earlier release may fill with anything"


def was_zero(struct, offset):
    """Ordinary padding ends at the next multiple of 8. Longer gaps are only in files, which start as zeros."""
    for member, (start, size, _) in struct["members"].items():
        if start <= offset < start + size:
            return member == "spare"
    return not any(start + size <= offset < -(-(start + size) // 8) * 8
                   for start, size, _ in struct["members"].values())


if __name__ == "__main__":
    RECORDS.mkdir(exist_ok=True)
    lines = [f"{json.dumps(name)}: {json.dumps(layout)}" for name, layout in sorted(read().items())]
    (RECORDS / f"{release_of()}.json").write_text("{\n" + ",\n".join(lines) + "\n}\n")
