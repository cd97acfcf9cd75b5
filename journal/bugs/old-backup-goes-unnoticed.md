# A backup written into a running host's files went unnoticed (partly open)

**Found by** models, reading [two](backup-over-a-running-host-drops-writes.md) earlier [fixes](old-state-without-write-back.md). We then showed both halves on 0.7.0.

## The host's file (fixed)

**How it showed.** A plain `cp` wrote the host's file of an earlier boot over the present one. The daemon went on with the backup's table of donors, the next one refused the state, and every program was lost.
A backup of the same boot did that too, if it lacked a donor or the daemon was down.

**Cause.** Both names of the file had the backup. Nothing else says which donor a page table's numbers stand for.

**Fix.** The daemon keeps a copy of that file's first part among the second names, and saves it when the donors change (`src/host/state/spare_record.h`). It looks at the record's boot and edition before each round with the donors, and stops if it finds another boot or other donors. Stopping for any earlier edition failed an existing test, in which the backup does no harm.
The next daemon writes the spare back, once the restore has been quiet for 0.1 s. It moves the counts up to the clock, and trusts no witness.

Our first version saved the spare at the start. An existing test showed that a daemon which refused a backup had by then made a spare of it, from which the next one went on. It is now saved only once the page tables have been found to fit.

Another model wrote an earlier daemon's backup with the same donors into the file. The daemon went on, and later saved that daemon's number into the spare, so no other could start. It now puts its own back. The same model found that the spare was not used for a run of only small processes.

**Cost.** 4 KiB in `state-dir`, and 256 bytes a donor. The count of lost pages in status can fall back.

**Tests.** `test_a_younger_program_keeps_its_pages` in `tests/faults/hosts/test_overwritten_state.py`. `test_a_backup_over_the_hosts_record_in_use_has_no_write_dropped` now removes the spare first, and still demands the refusal.

## A page table that is written from its end (open)

**How it shows.** The count that gives a backup away is in the table's first page. Until a restore has written that, pages that got their first version since the backup read as zeros. A restore that writes from the start is noticed.

| Attempt | Outcome |
|---|---|
| A write lease on each table, so that the daemon hears of a writer first | In a trial on tmpfs it held `dd` back, and told it from a reader. But a reader breaks it too, and it cannot be downgraded while the file is mapped for writing. A successor's own `open` would wait for the dying daemon |
| Immutable files | See [the other report](program-younger-than-the-state-waits.md#a-third-attempt) |
| A bit in the daemon's memory for each page that has a version | Not built, and left to try. It would miss versions that an earlier daemon gave, unless each takeover read all tables |

**Test.** `test_a_page_table_that_is_restored_from_its_end_gives_no_wrong_page`, which is expected to fail.
