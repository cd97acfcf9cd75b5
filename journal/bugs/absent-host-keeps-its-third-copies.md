# A host that is down keeps its third copies (open)

**Found by** a model, while it made [third copies give way](third-copies-take-the-room-of-second.md).

**How it shows.** One of five well-filled donors dies, and is repaired. Another then dies while the daemon of a host with three copies is down. Two copies of everything would fit, but some pages of a second host keep one, and writes to them wait, until that daemon is back.

**Cause.** A copy is freed only once two others are proved whole. That takes the pages' versions and their key, which only the host has.

**Why it is open.** Donors could free a third copy whose labels match two others'. But those two may be damaged, forged or behind a write that is under way, and a free cannot be undone. Third copies that donors made themselves do give way, since no host has counted on them.

**Test,** expected to fail: `test_the_third_copies_of_an_absent_host_give_way_to_second_ones` in `tests/faults/repair/test_room_for_thirds.py`.
