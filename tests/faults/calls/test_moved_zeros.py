"""Pages that were only read take no frame when mremap moves them."""

from actors import Service
from hosts.test_successors import replace


def test_moving_a_table_that_was_only_read_pushes_no_data_out(rig):
    service = Service(rig, "service", "fill 12", "map 128 64", "read", reserve="20M", limit="20M")
    service.do("move")
    [partition] = rig.partitions("service")
    assert partition["pages_written"] == 0 and partition["resident_bytes"] < 16 << 20


def test_writes_to_such_a_table_are_kept(rig):
    service = Service(rig, "service", "map 32", "read", "move", limit="4M")
    replace(rig)
    service.do("move", "write", "read")
    replace(rig)
    service.do("read")
