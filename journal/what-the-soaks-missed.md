# What the soaks missed

0.7.0 passed its soaks, with 290 million recorded reads. Models that read its code then found ways to lose pages and to read old ones, and showed each within minutes.
The checker would have caught every one. The workload and the faults never got there, or covered the harm before a read could see it.

| Bug | Why no soak met it | What the soak has now |
|---|---|---|
| [Discarded pages came back](bugs/discarded-page-comes-back-after-a-takeover.md) | It needs a page that is both resident and on donors, a discard that spans the rebuild, and a read before the next write. The purgers' patches were rebuilt at once, none had a reservation to warm, and a stop seldom fell inside a call | Discarders that store each page first and read it straight afterwards. Two have reservations. One is throttled, and one is stopped inside `madvise` while its daemon is replaced |
| `mlock` beside a locked page raised `SIGBUS` | No recorder locked anything | A thread that locks clean pages behind a quick sweep |
| An old store counted without an audit | Donors only ever returned whole or empty. And the recorders rewrite their memory within seconds, which mends a bad copy before the other is lost | An old store that returns as a cut or a pause ends, recorders that rest meanwhile, and the loss of another donor as soon as `ok-to-stop` agrees |
| [Dirty pages stayed protected](bugs/dirty-pages-stay-protected.md) | No recorder made a call that is refused, and the loss needs four faults in order with no write between | Nothing. The simulator checks that rule at every step, so it needs only the first fault |

Three lessons hold beyond these.

- **Count the moments that were reached, not the reads.** A window of microseconds in a hundred takeovers is not tested by any number of reads outside it. So the soak now stops a thread again and again until it stands in the call.
- **A busy writer heals what it is meant to find.** Each fault of stores needs data that rests.
- **Recording slows a thread too much for some races.** With every read recorded, the sweep made 2,000 to 10,000 reads a second on a loaded machine, and eight programs lost no page in 25 s.
  With one read in 63 recorded, one of four lost a page in that time.

Against 0.7.0, `test_soak_of_calls_through_takeovers` read old contents after a discard, and `test_soak_of_returning_stores` lost 27 MiB, each in its first run of 80 s. With the quick sweep, the first also meets the `SIGBUS` of `mlock`.
With the fixes, two seeds of each held, at 80 to 100 s.
