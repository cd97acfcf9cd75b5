# A drained donor kept its shelf

**Found** by a model. A host rebooted, and a donor that shared its tmpfs with another was drained. It was called empty, but kept 206 MiB from its neighbour.

**Cause.** Only a donor's own grants trimmed its shelf, and a draining donor gets none.

**Fix.** A draining donor empties its shelf.

**Cost.** A drain destroys that donor's copies of a machine whose twin has passed for its reboot.

**Left.** A donor that is not drained still keeps its shelf from a neighbour. Emptying it whenever memory is not ample was rejected on paper: on any such donor a twin would destroy the first machine's pages at once.

**Test.** `test_a_drained_donor_gives_up_its_shelf` in `tests/faults/stores/test_competing_for_memory.py`.
