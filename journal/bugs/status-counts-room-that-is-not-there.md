# Hosts and status counted room that was not there

**Found** by a model. Other files held part of each donor's tmpfs, or donors shared one that was smaller than their sizes together. Status was OK and `ok-to-stop` said yes, but after the stop pages stayed single and writes waited. 0.4.0 does the same.

**Cause.** A donor advertised what its tmpfs could hold if it were empty, for as long as it could get one more body.

**Fix.** A donor's capacity is what it holds plus what is free, so hosts keep real room for repair. A donor also names its tmpfs, cgroups and machine to the operator's commands, which divide each one's free memory among the donors that share it.
That alone would make [one full tmpfs stop allocations](one-full-tmpfs-stops-allocations.md).

**Cost.** Where memory is short, less is granted, and `capacity_bytes` follows other programs' use, a quarter of a second behind.

**Left.** Other programs can still [take the room for repair](repair-room-is-not-set-aside.md) after memory has been granted. Hosts do not know which donors share their free memory, so they can keep too little of it back. Status warns of both.

**Tests,** in `tests/faults/stores/test_competing_for_memory.py`: `test_room_that_other_files_have_does_not_count_for_repair`, `test_status_says_when_other_files_take_the_room_for_repair` and `test_status_counts_the_room_of_a_shared_tmpfs_once`.
The first used to ask `ok-to-stop` about memory that is now refused. The second asks that instead.
