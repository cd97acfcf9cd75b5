# A donor could go on from an older store

**Found by** a model, in 0.7.0, after the developers had noted both ways.

**How it showed.** Each needs a stale [keeper](nameless-stores-die-with-their-donors.md). Its old file won over the present store that systemd held, which was then freed. And it won over the store at the path if that had an earlier modification time, as after a clock was set back.

**Cause.** The keeper's file was never weighed against systemd's, and against the path's only by a date that anybody can set.

**Fix.** A store's claim records when it was last opened, by the machine's uptime and boot id. One function, `choose_store`, weighs all three. A store lives on tmpfs, so one from another boot is a backup, and the oldest.
A copy has its original's time, and loses a tie. An earlier release writes zeros there when it opens a store, so such a store is not ranked. The donor then refuses to choose between a keeper and the path, and prefers systemd's to both, since a refusal would have systemd close that.

**Considered.** A count of starts orders only stores of one identity, and the stale keeper's is usually of another. Donors in different time namespaces would still be ranked wrongly; nothing that we ship makes one.

**Cost.** A donor that is upgraded while a keeper holds its store, and while the path has a backup, now refuses to start and says what to do. A backup that was copied there without its date no longer has that effect.

**Tests.** In `tests/faults/stores/test_keepers.py`: the store that systemd holds, the date that is set back, and the backup that is dated now. All four cases fail on 0.7.0.
The test of a backup no longer waits for the keeper's date to pass the backup's.
