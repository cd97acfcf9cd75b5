# Looking ahead

**Problem.** One miss cannot get much quicker, but a slow query waits for 7 to 28 of them, one after another. A nudged thread has its registers and nothing to do.
A throw-away prototype had interpreted its instructions onward, and made a gather over arrays 2.7 times as fast. It also killed a JVM in 4 runs of 10.

**Choice.** `farfence run --look-ahead`, off by default, in a second build of the preload library. It removes over half of the waits of a C++ graph and of Redis, but only 5 and 9% of their time. Python gains nothing, and memcached lost 11%. No speed target was met.

This is the first design. [Native looks](native-looks.md) replaced its interpreter, its rule for ending a look, and its refusal of containers.

## How it was measured

One client sent one query at a time to the benchmarks' graph services (50,000 vertices), and 20-key reads to memcached and Redis (200,000 values). A quarter was local, and popularity was skewed. The link was simulated: 3 µs and 25 Gbit/s.
The variants took turns every 100 queries in one process, so they shared a cache, and pages fetched in vain do not show. Times include a Python client.
**The 12 cores were part of a machine at a load of 60 to 270,** and a rented machine lost up to 95 processor-seconds in 30 s. So counts are good, and differences of under 5% in time are noise.

| Last series, off → on | Waits a query | Mean, µs | Median | p99 |
|---|---|---|---|---|
| C++ graph | 7.9 → 3.4 | 389 → 369 | 279 → 259 | 1287 → 1188 |
| Redis | 10.4 → 4.6 | 593 → 541 | 568 → 507 | 1257 → 1226 |
| memcached | 11.4 → 6.5 | 1031 → 1161 | 890 → 868 | 3148 → 4753 |
| Python graph | 10.5 → 8.8 | 876 → 893 | 673 → 683 | 2655 → 2665 |

memcached writes to every page that it reads, so its frames were short, and 4 guesses in each look never came. Since that series, such a page counts against its place in the code.

The shipped code was not timed after that change, or after `move_pages` came back for the stack. At a load of 130 only counts were taken, once each, and most places were then left alone, so they show little:

| Off → on | Hit rate | Faults a query | Pages read | Pages written |
|---|---|---|---|---|
| `bench service c++ --size 48M --no-collections --hot-share 0.01` | 89.6% → 89.4% | 9.1 → 9.2 | 8.32 → 8.53 | 0.47 → 0.51 |
| `bench store redis-server --mix --keys 20 --size 96M` | Not counted | 7.7 → 7.4 | 5.15 → 5.61 | 0.49 → 0.68 |
| One client, Redis, the same queries in turns | Not counted | 13.5, 15.2 → 10.3, 11.4 | 11.5, 11.0 → 10.9, 10.8 | 0.88, 0.67 → 0.65, 0.61 |

So between none and 9% of the pages were fetched in vain.

## What stands in the way

- **A wait is shorter than it seems.** A miss cost the C++ service about 38 µs, but its page came 12 µs after the handler began. The rest is the fault, the signal and the return, in which nothing can look.
- **Interpreting is slow when it is cold.** A hot loop takes 36 ns for each jump, of about nine instructions, which is 50 times native. In a real look it is 110 to 270 ns. So the free 12 µs cover about 1,000 instructions, and the next miss of Redis is about 2,300 away.
- **The graph is a chain.** Table, vertex, edges, neighbour and name each need the one before. No budget brought the waits under 3.1 a query. Each look that finds a page then waits a round trip for it.
  With an interpreter that took no time, 3.4 waits of 60 µs would be left of 8.4 of 38 µs, which is 1.45 times as fast with the service's own work. The prototype's arrays had no such chain.

## Safe loads

| Way | For | Against | |
|---|---|---|---|
| A handler of `SIGSEGV` recovers | Direct loads everywhere | An inline `sigaction` replaces it, debuggers stop at it, and a load from a device or another userfaultfd raises no signal | Not built |
| The kernel copies everything | No hole | 1.5 µs a page in a loop, and 5 µs in a real look, which reads dozens | Local pages only |
| List the page, and have its removers wait | Direct loads, and no signal | Needs every removal to be seen. The filter gives that for the arena only | Far pages |

- `process_vm_readv` refuses devices, but waits for files and userfaultfds. `mincore` says yes to any file that the user cannot write. `move_pages` without nodes tells the truth, and faults nothing in.
- A page stays `resident` until its order is settled, so a look also goes through the unsettled orders, and the listed drops. The evictor waits 100 µs for a look, and then lets the page stay. A memory call waits as long as it takes.
- The prototype's deaths fit the pages that are filled beyond a thread's heap, which are marked writable but closed. Those are now copied, which fails.
- With the waits removed, the four tests that take far pages away failed, and without `move_pages` those of a userfaultfd and of an untouched file. The tests of the heap's end and of a filter at first passed without their guards, and were aimed better.
- A JVM survived 100 short runs of the graph service, with three collectors and every answer checked. Zydis decoded 100 million random strings without tripping an assertion.
- **What is left.** A local page that is swapped out or replaced between the two calls is waited for. A memory call waits for a look whose thread alone a debugger has stopped, if it wants that look's page.

## Each change by itself

| Change | Result | Kept |
|---|---|---|
| Copy every changing local page for each look | Python: 8.6 pages in 29 µs, and 0.8 times as fast as with no looks. The two calls take the address space's lock, for which memcached waited 20 µs | No |
| Use a copy for 32 looks or more, but the stack's top for one | Python: 1.7 pages in 10 µs, and 8.3 waits in place of 6.6 | Yes |
| Read the stack and static data directly while libc makes all memory calls (291bc095, removed by 3f0a28b8) | Forced on, it gained Python 6% and Redis nothing, within the noise. Hardly a program qualified: `libcrypto` has bytes that look like a call, and a JIT could make any | No. It would save about 5 µs a look |
| Both pages of the stack in one call | The look's own page is seen after 11.5 µs, not 17.9. That was without `move_pages`, which has since come back, as a review found that the copy could wait | Yes |
| Find lines through their page, keep slots in two arrays, and make no call in a usual load | 58 → 36 ns a jump, under different loads | Yes |
| A call site for each operation, by an unrolled loop in assembly (76b6bc5e, removed by fc6e40b1) | Twice as fast on a large hot program, since one site cannot predict thousands of targets. Redis gained 6%, and the others nothing | No |
| Start afresh when the own page comes | C++: 3.85 → 3.33 waits | Yes |
| The same, unless the look has found two pages and is going on | C++: 3.14. Redis: 3.05 → 2.79 | Yes |
| Go on for 5, 18 or 40 µs after a find | Redis: 6.1, 3.1 and 1.9 waits; 563, 511 and 499 µs. Python: 976, 1005 and 1071 µs | Two thirds of a miss |
| Hint writes after a guess too | memcached: 7.0 → 6.4 waits | Yes |
| Return without waiting for the pages | No clear difference | No |
| Leave places alone that lose time | Python: 1005 → 848 µs, against 859 with no looks | Yes |

A wrong guess: the first score charged only the time in which no page was on its way. That made a chain of single finds seem free.

Native code was not generated. The unrolled loop removed the mispredictions that it would remove, without memory that is both writable and executable, and gained little. It could help stores, but not chains.

## Loading

Debian has Zydis only as a shared library. `dlopen` before libc has started would run the program's `malloc` too early, and a second entry in `LD_PRELOAD` would need all the care that `exec` takes of the first.
So the preload library is linked twice. That is why `set` cannot turn looks on in a run that started without, and why a container is refused.

## Next

1. Time `bench service` and `bench store` with and without the option on a quiet machine, for every language. See whether memcached still loses.
2. Shorten the 25 µs of a nudge that lie outside the handler. Every saved wait is worth only that much more than its look.
3. Try slower links, where a wait is long enough for the interpreter, and services that gather from arrays.
4. Tell a look that its guess was dropped. It now learns that by waiting.
5. Count the guessed pages that are evicted unused, which the pager cannot see today.
