# The manual's words

**Problem.** A review of 0.6.1 found about 75 coined words in the manual, over half of them in `architecture.md`. Many were defined in one sentence and used in one more.
*Run*, *turn*, *window*, *stream*, *trial* and *group* each meant several things, in the manual or the source.

**Choice.** A word stays if users type or see it, or if the manual needs it in many places. Otherwise the sentence says what happens, and points to the source. Identifiers are unchanged.
One more glossary would have kept every word, and renaming the source would have parted it from this journal.

## The count

The rule counts each distinct word or phrase that the README or a page of `docs` sets in italics, which is how they introduce a term. It ignores case and code. "Before" is `d22d200b`.

| | Before | After |
|---|--:|--:|
| Terms in italics | 84 | 42 |
| The same, without the 13 that only lost their italics | 71 | 42 |
| Rows of the two glossaries, which that rule leaves out | 19 | 19 |
| Length of `docs`, by `wc -w` | 41,981 | 41,404 |
| `architecture.md` | 6,171 | 6,128 |
| `performance.md` | 2,280 | 1,676 |
| The README | 3,021 | 3,020 |

So 29 terms really went, which is two fifths and not half. The manual is hardly shorter, since little could go without a fact.

- **Only the italics went** from words that had their usual meaning: bulk (which has its row in a glossary), close, compressed, flows, granted, head, offers, parts, payload, salt, table, two copies and worker.
- **These stay:** ailing, attaches, batch, boot, caller, cluster key, committed, complete, credential, donors, down, fair share, feature, fence, fleet, gate, group, headroom, host, identity, keeper, lane, late, latency,
  listener, mark, native, nodes, operator's key, outbox, paged, plain, quota, raw, rescue, seals, silent, step, store, sync, unchecked and urgent. Most are in flags, status, messages or the wire's fields.

## The six words

| Word | Now means only | Also meant |
|---|---|---|
| Run, as a noun | A program that `farfence run` started, with its children | A repeat of a benchmark, now a measurement. One of a cloned host's two lives |
| Turn | A job's time with the cache. "In turn" is still plain English | A worker's visit, a write's slot, a flow's time with a socket, and a benchmark's round |
| Group | Extents that share their donors. A user's group is still Unix's | A part of the store's file, now a segment |
| Window, stream, trial | Nothing | See below. A donor also found hidden limits "by trial" |

## The words that went

The source and older entries still use them. Paths start from `src`.

| Word | Meaning | Source |
|---|---|---|
| Account | What a memory cgroup has free, less what is promised | `host/daemon/processes/memory_cgroups.h` |
| Audit | Comparing a copy's versions with the host's | `host/replicas/audits.h` |
| Blank | The zeros before a compressed page | `wire/short_pages.h` |
| Credit | A donor's limit on a caller's bulk rate | `donor/credit.h` |
| Debt | Pages that arrived without a frame | `host/cache/ledger/ledger.h` |
| Detour, port | A flow's spare socket, and a caller's numbered one | `net/flows.h` |
| Door | The host daemon's Unix socket | `host/daemon/door/door.h` |
| Examined | Migrated in place, to see whether the kernel holds it | `host/paging/evicting/examiner.h` |
| Foreign | A local mapping at far addresses | `channel/channel.h` |
| Guarded | Dirty at a fork, and write-protected all the same | `host/paging/inherited_pages.h` |
| Hold | A range that a memory call has blocked | `client/memory/hold.h` |
| Home, incarnation | The hash of a host's machine, and the number of its daemon's start | `host/state/boot.h` |
| Log | The workers' list of events | `host/paging/page_log.h` |
| Nudge | The signal on which a thread spins for its page | `client/preload/nudges.h` |
| Pause | Wake-ups that are delayed while pages move | `channel/pause.h` |
| Scrub | A donor's background check of its pages | `donor/store/store.h` |
| Stray | A copy that its host does not know of | `host/fleet/host_copies.h` |
| Stream | A read that is answered by evenly spaced replies | `donor/streams.h` |
| Stripe | One of a process's userfaultfds | `channel/striping.h` |
| Terms | A run's options | `host/daemon/processes/admission.h` |
| Tie | The locked file that keeps a run alive | `channel/tie.h` |
| Trial | A host's test of a donor | `host/fleet/trials.h` |
| Unlisted | Mapped, but not yet known to the policy | `host/paging/page_table.h` |
| Want | A request for room | `wire/wanted.h` |
| Watch | To send a donor frequent heartbeats | `host/fleet/donor_watch.h` |
| Window | The limit on a host's pages in flight to one donor | `host/link/donor_window.h` |
| Witness | A donor that has been in touch since the host last had the whole list | `host/fleet/blind_spell.h` |

Four that the rule does not count went too: *tenancy* (a copy's reference to its body), *crowd* (many threads that miss at once), *overdraft* (a use of headroom) and the *injected* link (the simulated one).
