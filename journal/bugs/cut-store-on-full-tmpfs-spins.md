# A donor spun for ever on a store that was cut short

**Found by:** A model, by reading, for a store in use. Another showed it for a stopped donor's.

**How it showed.** The store was truncated, and another file took the room that this freed. The donor then spun, and ignored `SIGTERM`.

**Cause.** Reading a hole on a full tmpfs raises `SIGBUS`. The handler made the file long enough, and tried again.

**Fix.** If a body's last page is a hole at the start, each of its pages is looked for before it is first read. One that is missing counts as damaged.
A cut in use can meet any instruction, so there the handler takes room for the page. If there is none, the donor says so and ends, and hosts repair as after any death.

**Rejected.** Mapping private memory over the hole. Writes that were acknowledged there would end with the process.

**Cost.** What is left of such a store is out of reach until the donor starts again, which needs room for its tables.

**Tests,** in `tests/faults/stores/test_full_tmpfs.py`: `test_a_donor_ends_if_its_store_is_cut_short_and_another_file_takes_the_room` and `test_a_store_that_was_cut_while_stopped_is_served_from_a_full_tmpfs`.
