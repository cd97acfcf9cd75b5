# The simulator, and what it found

[simulator-coverage.md](simulator-coverage.md) says what it runs and checks. Seeds below are as they were when the bug was found; any
change to the logic reshuffles them.

## Choices

**Check at the steps that can break a promise, not everything at every step.** Decrypting every page after every
event would cost hundreds of times the run. A page's safety changes only when it is dropped, its frame is freed, its
extent gives up a copy, a donor writes or frees, or a store is damaged. Checking there costs about a fifth of a
25 ms seed. Pages that a donor pulls are the exception: they are checked at the next of those events.

**Read the stores' bytes, not the donor.** A read through the donor verifies checksums, which would find the damage
for it.

**Preempt on one thread.** A partition unlocks to send and to install. There the simulator may run the rest of the
world for up to 2 ms before it returns, so lanes overlap as real threads do. A kill is an exception thrown from a
call on the kernel or the network.

**Let the hosts say when the next donor may fail.** The simulator waits for their report of two copies, checks it
against the stores, and strikes again. That tests the status as well as the repair.

## Bugs

| Seed | Bug | Fix |
|--:|---|---|
| 2 | The donor repeated a remembered sync result after its generation had changed. The host rightly ignored it and asked again, for ever | Such a sync is done afresh |
| 23, 40 | A fault report that was older than its extent's release poisoned the page. The poison outlasted the next commitment, so new memory raised `SIGBUS` | Wake first, and poison only if the thread comes back |
| 2576, 2877 | With all four places taken, repair gave up an incomplete copy that was out of reach. It held writes that the other absent donors had missed, which were then on one donor | Give up only a copy that is no page's second. Otherwise writes wait |
| 2947 | That fix, after a daemon restart, took a donor not yet heard from to be in failure domain 0 | An unknown domain counts as another |
| 24099 | A write fault during a fork marked the page dirty, but the kernel refused to unprotect it. Repair keeps no copies of a dirty page, and the next daemon would take it for clean | Dirty only once unprotected |

The last came up once in tens of thousands of seeds, so the 500 in CI are a guard against regressions and no proof.
Reading the code around it showed the same gap where a lost page's last copy is found mapped. Modelling a reboot
showed that a host then uses the names of copies and syncs again, so the donor now ties a sync to an incarnation.

## Where the simulator was wrong

- It took a store with the right contents for a holder. A page that is dirtied but not changed gets a new version,
  and the old one is then worthless. The check now needs the version too.
- It required a reservation's frames to be in the partition's allowance. They are set aside, and drawn as needed.
- It required a commitment to succeed the instant that the faults ended. A donor that was down is missed until its
  next heartbeat, up to 500 ms later, and the refusal meanwhile is explicit. It now waits a second.
- It forgot a dead donor only while two were damaged. Waiting for that donor is right whenever it might hold a page
  that the others lack (seed 4408).

## 100,000 seeds

The 100,000 seeds from 694470726 broke no promise at commit c606c2a. Nor had seeds 1 to 100,000 at 85bb5d0, but
other seeds later found [three faults](final-check.md), each in about one seed of 20,000 to 40,000.

| In all, at c606c2a | |
|---|--:|
| Steps | 1.89 billion |
| Dirty frames freed, each checked | 170 million |
| Forks | 165,139 |
| Stores emptied, corrupted, rolled back, rotted or gone for good | 137,913 |
| Daemons killed, and of those in the middle of a step | 82,257; 36,262 |
| Lone donor failures, and of those with a read over 10 ms | 7,654; 1 |
| Runs in which repair had no room until a dead donor was replaced | 17 |

The last row needs a full donor, as in the fleets of 4 to 12 extents a donor. Those runs were not examined one by one, so they may hide a real shortfall in
the room that is kept back for repair.

## Reads during a lone failure

No access may wait 250 ms, and none does. The 10 ms target for reads is counted but not required, and is missed. In
58 of 238 lone failures some read waited longer, for up to about 90 ms in the seven that were examined. Most had no
frame to be read into: these partitions have 64 to 200 frames, mostly dirty, and their write-backs were stuck on
the failed donor. Letting a read overdraw once write-backs have stalled cut that to 37. The remaining causes are in
[stalls.md](stalls.md#reads-in-the-simulator).

## Planted bugs

`tests/sim/plant_bugs.py` edits a scratch copy, so the shipped code has no switches.

| Bug | Seeds of 500 that catch it | By the check for |
|---|--:|---|
| Free a frame after one acknowledgement | 339 | Two copies |
| The donor accepts an old version | 80 | Two copies |
| The host asks for any version and accepts an old one | 11 | Latest write |
| Count an acknowledgement from a replaced replica | 18 | Two copies |
| Commit without a grant | 493 | Refusal |

Three more came with the model of discards and with pages shown from the outbox. A discarded page that keeps its version is
caught by 105 seeds, a daemon that ignores the process's turn by 36, and a shown page taken for clean after a restart by 1.
That last is thin, so programs now read what they have just protected, which makes it 8. A fault test stages it too.

Five more concern `--commit touch`, with 300 seeds, and three copies, with 200.

| Bug | Seeds that catch it |
|---|--:|
| Zeros are mapped writable before they have room | 241 |
| A fork shares an extent that has dirty pages | 20 |
| A write goes on at two copies though a third place could be had | 1, and 5 since the copies are also counted during the pause |
| Donors keep two copies of every extent | 11 |
| A host that has two copies gives up a third that it cannot reach | 36 |

Removing only the host's version check was caught by none of the 500. Donors refuse to send an old version, so it
takes a stale reply that arrives during a later read of the same page. On later code 3 of the 500 met one by luck.
So donors now *echo* in 60 further seeds, and 44 of those catch it. The other seeds run as before.

## Fuzzers

`donor_fuzz` ran 169,000 inputs in a minute and `host_fuzz` 1,500 in 40 s, both under the address and
undefined-behaviour sanitizers. Neither found anything. Each input of the second is a whole fleet, so it is slow, and
that run was shallow.
