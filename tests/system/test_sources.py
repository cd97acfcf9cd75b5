"""Rules for the source that no compiler checks."""

import collections
import hashlib
import itertools
import json
import re

import pytest

from local_cluster import ROOT

# The constant that numbers each format, and the headers that lay it out. The constant is in the first.
FORMATS = {
    "wire": ("kProtocolVersion", ["net/envelope.h", "net/handshake.h", "wire/messages.h"]),
    "channel": ("kProtocolVersion", ["channel/attach.h", "channel/channel.h", "channel/removals.h"]),
    "state": ("kStateFormat", ["host/state/records.h", "host/state/boot.h", "host/state/run_file.h",
                               "channel/attach.h"]),
    "store": ("kFormatVersion", ["donor/store/layout.h"]),
}


def number_and_digest(constant, sources):
    code = re.sub(r"//.*|#.*|\s", "", "\n".join(sources))
    return {"number": int(re.search(constant + r"=(\d+)", code)[1]),
            "digest": hashlib.sha256(code.encode()).hexdigest()[:16]}


@pytest.mark.parametrize("name", FORMATS)
def test_a_formats_number_rises_with_its_layout(name):
    """formats.json has each release's formats. Where a digest changes and no byte's meaning does, say why there."""
    releases = json.loads((ROOT / "tests/system/formats.json").read_text())
    version = re.search(r'kRelease = "(.+)"', (ROOT / "src/base/release.h").read_text())[1]
    constant, headers = FORMATS[name]
    current = number_and_digest(constant, [(ROOT / "src" / header).read_text() for header in headers])
    releases.setdefault(version, {name: current})
    assert current.items() <= releases[version][name].items(), f"Release {version} had another layout"
    for earlier, later in itertools.pairwise(release[name] for release in releases.values()):
        if later["digest"] != earlier["digest"] and "same_layout_because" not in later:
            assert later["number"] > earlier["number"], "Its layout has changed, so raise its number"


def test_no_type_is_defined_in_two_headers():
    """The linker would keep one definition of each of their functions, and say nothing."""
    headers = collections.defaultdict(set)
    for header in (ROOT / "src").rglob("*.h"):
        namespace = None
        for line in header.read_text().splitlines():
            if opened := re.match(r"namespace ([\w:]+) \{", line):
                namespace = opened[1]
            elif defined := re.match(r"(?:struct|class|enum class) (\w+)\b[^;<]*\{", line):
                headers[namespace, defined[1]].add(header)
    assert len(headers) > 100
    assert {name: places for name, places in headers.items() if len(places) > 1} == {}
