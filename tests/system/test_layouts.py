"""From 0.6.0 on, the formats change only by addition."""

import json

import pytest

import later_release
import layouts
from local_cluster import ROOT


@pytest.fixture(scope="module")
def current():
    return layouts.read()


def test_released_layouts_have_only_grown(current):
    latest = layouts.RECORDS / f"{layouts.release_of()}.json"
    assert latest.exists(), "run tests/system/layouts.py"
    if "## Unreleased" not in (ROOT / "CHANGELOG.md").read_text():
        assert json.loads(latest.read_text()) == current, "run tests/system/layouts.py"
    for record in layouts.RECORDS.glob("*.json"):
        assert list(layouts.breaks(json.loads(record.read_text()), current)) == [], record.stem


def test_additions_pass_and_other_changes_do_not(current, tmp_path):
    source = later_release.write_source(tmp_path / "src")
    source.replace("wire", r"^struct List {", lambda match: match[0] + "uint64_t first;")
    source.replace("channel", r"^enum class Heap : uint8_t {", lambda match: match[0] + "first,")
    source.replace("channel", r"^(struct Members {.*?)int32_t pid", lambda match: match[1] + "int16_t pid")
    source.add_member("wire", "Run", "uint64_t last")
    source.add_member("host/state", "ProcessId", "uint32_t last")
    source.change_constant("channel", "kHintSlots", "2 * OLD")
    source.change_constant("client", "kTrapTag", "OLD + 1")
    source.add_member("donor/store", "Header", "uint64_t last")
    source.add_member("client", "Attachment", "uint64_t last")
    named = {problem.split()[0] for problem in layouts.breaks(current, layouts.read(source.path))}
    planted = {"wire::List::after", "channel::Heap::far", "channel::Members::pid", "wire::Run",
               "host::ProcessId::last", "channel::Hints::slots", "channel::Channel::previews",
               "client::kTrapTag", "donor::layout::Header", "attachment"}
    assert planted <= named
    added = ("wire::Heartbeat", "wire::Kind", "channel::Call", "channel::RunSpec", "host::HostRecord",
             "host::PartitionRecord", "channel::Channel::later")
    assert [name for name in named if name.startswith(added)] == []
