# Stores that have lost their names die with their donors (partly open)

**Found by** a model.

**How it showed.** Both names of both donors' stores were deleted, on file systems without room for a copy. Both donors were then killed, and the program lost its pages.

**Cause.** Linux frees a file without a name when its last process ends, and cannot name it again. The donors drain, but have nowhere to drain to. A kill within a quarter of a second of losing only the first name does the same.

**Fix.** The donor leaves a descriptor of its store with systemd, and its next process goes on from that file. A stop in order takes the descriptor back, once the store is at its path.
So does a start that finds it there. At first it did not, and another model found that a store which the donor refused could then not be removed.

**Second fix.** A model that had not written the first attacked the argument that no more could be done. Two of the three ways to lose a store could be closed.

- *A kill while the donor drains.* Without systemd that time could last for ever. Now a donor that cannot put its store at its path starts a *keeper*, a process that only holds the file open. The next donor finds it by its name in `/proc`, and goes on from that file.
  It trusts only a process of its own user that has the file open for writing, since anybody can get an `O_PATH` descriptor. The old objection, that a child would undo an `rm` just after a kill, does not apply: there is a keeper only when there is nothing to remove.
- *A kill during the move at a stop.* Each piece is now written before it is punched out, and the new file is marked until it is whole. The next donor moves the rest.

**A keeper can be stale.** A third model tested that fix, and found a loss that 0.6.1 did not have. A donor is killed, and goes back to 0.6.1, which overlooks the keeper and serves from a store at the path. After the next upgrade the donor went on from the keeper's old file.
It hid the current store, or overwrote it if that had begun as a copy of the keeper's. With the other donor gone, the program's read never returned. A `store` that is spelt in another way does the same. And a store that an operator had replaced on purpose came back at every start, though it was drained.

Now a store without copies gives way. If both have some, the keeper's wins only if the path's is no later, by mtime. Every release sets that at its start, and a donor sets its keeper's four times a second. So a backup that is restored with its date loses, as it should.
Otherwise the donor refuses, and `--check-config` says so first. It cannot choose, because a plain `cp` of an old backup looks just like a store that has served, and the format has no count of starts that 0.6.1 would raise. A date that was set back defeated this test, so [stores now record their own order](older-store-is-preferred.md).

**What is left.** A file without a name lives only while some process has it open. So the store is still lost if:

- Its keeper is killed too, as when a container ends, and systemd does not hold it.
- Without systemd, the donor is killed within a quarter of a second of the deletion, before it has looked.

**Considered, and not built.**

| Option | Why not |
|---|---|
| A keeper from the start | It closes only that quarter of a second. It must then tell a deletion just before a kill from an operator's just after, and every donor is two processes |
| A bind mount on the second name, or an immutable folder around it | The file would outlast every process. But each needs a capability that donors lack today, and after a kill `rm` could not free 2 TiB |
| Have the keeper put the store back | The next donor would have to wait for it, on a lock that any user could take |

[The decision](../keeping-a-stores-name.md) has the earlier options.

**Tests.** `tests/faults/stores/test_keepers.py`, where `test_donors_are_killed_together_with_their_keepers` is expected to fail.
In the `test_under_their_units_…` of `test_damage_in_use.py`, a script stands in for systemd. The first model tried systemd 252 itself, in a guest.
