# Upgrading from 0.3.0

Release 0.4.0 changes the network protocol, the channel and the host's state, but keeps store format 1. This entry checks that a store
written by 0.3.0 opens whole, and that the steps in the manual work. Both held.

The steps alone cannot show the first, because ending the programs empties the stores. Nor can `tests/faults/upgrade.py`, which needs
programs to outlive the upgrade.

## Method

One host with a 256 MiB cache and three donors of 2 GiB were started by hand on loopback, from configuration files that both releases
shared. Neither the package nor systemd was used. The old daemons were 0.3.0 with later benchmarks added, and the new ones were commit 66f8f50.
Redis ran with `--limit 64M`, and `DEBUG POPULATE 300000 key 1000` made it commit 356 MiB. Each case ran once.

Status does not count stored pages. So a script read each store by [its documented layout](../docs/store-format.md#earlier-formats), counted
the labels with a version, and hashed those labels, their pages and the copy records with SHA-256.

## Full stores under new donors

Redis was paused and the old host daemon stopped. Two donors got `SIGTERM` and the third `SIGKILL`, and new donors started on their stores.
They ran for over 40 s, and the scrub needs 16 s for 62 copies. These figures were the same before, at the new start, and at the end:

| Donor | Committed | Copies | Stored pages | Hash begins | `pages_damaged` |
|---|--:|--:|--:|---|--:|
| 1 | 248 MiB | 62 | 59,668 | `03faec17` | 0 |
| 2 | 232 MiB | 58 | 54,727 | `f0683b29` | 0 |
| 3 | 232 MiB | 58 | 52,955 | `0bc760a9` | 0 |

Each store kept its identity. A new host cannot serve an old program, so the old daemons were then put back to read the pages.
Redis went on, and its `DEBUG DIGEST` was unchanged.

To show that the new donors do check old pages, one bit of one page was then flipped in the first store. Within 20 s its new
donor reported one damaged page, and the others none.

## The documented steps

| Case | Result |
|---|---|
| The steps in order | The stores were empty once Redis had ended. The new fleet was OK, `doctor` passed, and a new Redis gave the same digest |
| The host daemon is stopped before its program ends | The new donors hold the 712 MiB until the new host starts, and then free it all |
| The state directory is not removed | The new host and its `--check-config` refuse, and name both formats and the remedy |
| A command meets donors of the other release | It says that no seed answers, and names both protocol versions |
