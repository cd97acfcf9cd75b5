# The promises, checked after 0.6.1

A model that had written none of the changes made this check, on one crowded machine over loopback. A reboot is a kill and a deleted store. Only the fix for a recorded heartbeat is the checker's own work.

## What was recorded

| Record | Commit | Runs | Reads | Writes | Forks | Faults |
|---|---|--:|--:|--:|--:|---|
| A recorder and judge from outside the project | e70c80c3 to c667794c | 14, with 11 minutes of faults | 36.2 million | 17.7 million | 11,387 | 378, three at a time, with 66 losses of a donor's pages |
| Of those, after the last fixes | e19c38a4, c667794c | 4 | 9.3 million | 4.6 million | 1,441 | 114 |
| `test_mixed_changes.py`, seeds 1-20 | 526b5fad | 20 | 3.6 million | 3.1 million | 2,534 | 120 each of reboots, other faults and changes of keys. 40 each of revoked keys, deleted pairs of stores and deleted states |
| `test_soak_with_changes` | ad45f26a | 1, of nearly 3 minutes | 1.9 million | 3.8 million | 461 | The same kinds, and drains |
| Both mixed tests, seed 21 | e19c38a4 | 2 | 0.3 million | 0.4 million | 225 | |

The outside runs gave programs `--commit touch`, three copies and compression at random. The new mix has a forking program under `farfence-runc`, in a memory cgroup, with the first two.

## Verdicts

| Promise | Evidence | Verdict |
|---|---|---|
| One donor's or one domain's loss loses no data | No page was lost. A rack whose name had a space survived its reboot | Held |
| A process reads its latest write, and a child its parent's at the fork | No wrong read in any record | Held |
| A reservation is kept | 269,000 samples of resident pages. One process was short: see below | Held |
| Memory is refused, never silently lost | 1,948 refusals, all of which the judge allowed | Held |
| Two copies within ten minutes, while faults are served | In the new mix, at most 5.4 s with one copy. The stores were small | Held |
| A kill or a pause of the host daemon only costs time | In every record. Pages that a pipe held kept their frames through 25 rounds of forks and 111 kills, mostly of that daemon | Held |
| A silent donor is repaired after 3 s | Six kills, cuts and pauses. A busy host called it down after 2.9-3.4 s, and an idle one after 3.4-4.9 s. No other donor was blamed | Held, but an idle host takes up to 1.7 s to notice |
| An upgrade stops no program | From the real 0.6.1 through `trust --add`, back to 0.6.1 and up again, by the manual, with 322 forks. Key files had CRLF, a byte order mark or capitals, and UTF-16 was refused with its cause | Held |
| A container is paged from outside | Under podman: a pause across kills of both daemons, a restart, the host's way back to 0.6.1, and mistaken annotations | Held |
| The cluster key cannot destroy a page | [A heartbeat recorded under 0.6.1](bugs/recorded-heartbeat-ends-a-boot.md) did | **Broken, and fixed** |

Hit rates, the bound of a second on stalls, and the encryption were not judged.

## What failed, and why

- Between the deletion of a `state-dir` and the daemon's restart, a child of `fork` was killed with a message, since it could not be recorded. The manual now says so, and the new mix pauses the daemon first.
- Two of the 14 outside runs reported room that was never freed. That judge ran `free-ended-boots --force` without the `--boots` that 0.6.1 requires. With it, the same kinds of load passed under other seeds.
- One of those also reported a short reservation. That process's first writes had been refused for 34 s, so it had never touched that much. Its resident pages only rose.
- Three further runs gave no verdict. They removed a `state-dir` in the socket's folder with Python's `rmtree`, which refuses the link that is now left there. An operator's script could meet the same.
- A first test of held pages wrote to them after the fork, which parts them from the pipe natively too. It now takes hold anew before each fork.
