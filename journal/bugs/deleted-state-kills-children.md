# After `state-dir` was deleted, children of `fork` were killed

**Found by** a model, before 0.7.0, which listed it as known.

**How it showed.** Until the daemon restarted, no run could begin, and each child of `fork` was killed with a message.

**Cause.** A child's page table gets its name after the fork, and there was no folder for it. Only a start put the files back.

**Fix.** Before it records a process or a run, the daemon looks whether the host's file is still its own (`StateDir::mend`). If not, it makes and locks the folder again, and links the files back from their second names.
A new page table gets its second name first, so a deletion at that moment cannot leave it without any.
If the second names are gone too, running programs go on and can fork. New runs are then refused with the cause, since no other daemon could take them over.

**Cost.** One `stat` for each run, and two for each process.

**Tests.** `test_children_and_new_runs_need_no_restart` and the next one, in `tests/faults/hosts/test_meddled_state.py`.

## What another model then broke

Neither was in a release. Both tests are in the same file.

| Steps | Outcome | Fix |
|---|---|---|
| `state-dir` is an operator's link in the socket's folder, and the link is deleted | The daemon made a real folder there, and saved children's page tables, with their keys, where containers could read them | A path that leads through that folder is resolved once, at the start (`StatePlace::find`) |
| A backup takes the state's place, and has ended runs whose numbers the daemon has yet to give | One new run for each was refused with "File exists" | A new run removes whatever has its number, for one `access` |

Clearing the backup's files away in `mend` would race with a run that has its first name and not yet its second.

The daemon no longer follows such a link if it is pointed elsewhere while it runs. A deleted one must still be made again, since later daemons find the state by it.
