# A donor gave its room for repair away

**Found by** a model.

**How it showed.** A store was deleted on a tmpfs that another program kept full. The donor came back lending only what was in use, and a later death was never repaired.

**Cause.** The write-back began by freeing all unused slots. So did any start on a file with a hole, as after a kill while it grew.

**Fix.** The file is [linked again](../keeping-a-stores-name.md), or copied to one that has all its memory already. A start keeps every slot up to the first hole beyond those in use.

**Cost.** A donor that stops with a nameless store still frees the unused part, to save its pages.

**Tests.** `test_a_deleted_store_gives_none_of_its_room_away` in `tests/faults/stores/test_competing_for_memory.py`, and `ADonorThatWasKilledWhileItGrewKeepsTheMemoryThatItHad` in `src/donor/store/store_test.cpp`.
