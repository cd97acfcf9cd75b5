"""Memory that a child of fork does not inherit."""

import os
import sys

import pytest

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="needs root")

FORKER = """import mmap, os
pool = mmap.mmap(-1, 160 << 20, mmap.MAP_PRIVATE)
pool.madvise(mmap.MADV_DONTFORK)
if os.fork():
    os.wait()
"""


@pytest.mark.known_bug("dontfork-memory-needs-room-for-the-child", shows="cannot fork with")
def test_it_needs_no_room_for_the_child(make_cluster):
    make_cluster(donors=2, donor_size="256M", cache="32M").run([sys.executable, "-c", FORKER], attach="at-once")
