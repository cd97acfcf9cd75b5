"""On tmpfs, a reader that maps a sparse file fills its holes."""

import mmap

from local_cluster import MiB, wait_until


def test_a_host_takes_back_the_room_that_a_reader_of_its_state_has_filled(make_rig):
    rig = make_rig(donors=2)
    rig.clean_recorder()
    [path] = (rig.memory / "host0.state").glob("partition-*")
    before = path.stat().st_blocks * 512
    with open(path, "rb") as file, mmap.mmap(file.fileno(), 64 * MiB, prot=mmap.PROT_READ) as mapped:
        assert mapped.find(b"a signature that no page has") == -1
    wait_until(lambda: path.stat().st_blocks * 512 < before + 4 * MiB, what="the room to be given back")
    rig.restart("host0")
    rig.verify()
