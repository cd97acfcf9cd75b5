# Dirty victims gather, and why writes still cost twice what reads do

## The problem

After the work on [wanted pages](wanted-pages.md) and [cheaper tests](cheaper-tests.md), sixteen writers were [6-16% slower](figures-after-the-tail.md#what-got-slower) than with 0.6.1, and no aim for writes was met.

**Method.** A build that was never kept had counters, and switches in shared memory. Settings took turns every 0.4 s within one run, six to ten times each. Cells are the median and the range, in thousands of pages fetched a second.
The link was **simulated**. *The quiet guest* had 32 vCPUs and Linux 6.18. *The contended guest* was the same, but its vCPUs waited for the hypervisor for up to three seconds in each second.

## Each earlier change by itself

`bench misses --size 1G --writes 0.3` and `bench scan --rewrite --size 512M`, on the quiet guest. Each row takes one change out.

| Without | 16 writers | 256 writers | The scan |
|---|--:|--:|--:|
| Nothing | 74 (69-78) | 109 (102-114) | 231 (78-244) |
| Separate orders for clean pages, while pausing | **79** (75-81) | **87** (75-93) | |
| Shorter orders while frames are short | 77 (66-81) | | |
| The assistant that stays while pausing | **81** (77-84) | 103 (98-108) | |
| The returner | 75 (72-84) | 105 (96-110) | 215 (208-239) |
| Shared tests | 74 (69-77) | **85** (76-99) | 218 (209-231) |
| Comparing pages with their originals | 75 (73-75) | 107 (102-115) | 219 (182-233) |
| Tests by the block | | | 223 (209-234) |
| The first four and the comparing, which is nearly 0.6.1 | 79 (74-82) | | |
| Any test; unsafe | 86 (80-88) | 142 (123-160) | 262 (239-282) |
| Pauses | 65 (64-67) | 54 (48-57) | |

So separate orders and shared tests each gain 256 writers a quarter. The loss of 16 writers comes from those orders and that assistant: a move took 10 µs in place of 5-6, and pauses filled 21% of the time in place of 12%.
We infer that the assistant, which drops pages during a pause, is a running thread that each move must interrupt. But making it wait for the pause's end gave only 75.

## The design

Those writers made 360 pauses and tests a second, of 62 pages each. A test takes 0.8 ms and 5.5 µs for each page, and a pause begins with several slow moves. With 5% writes, a test had three pages.
Each also interrupts every busy core of the machine, and takes the address space's lock for writing.

So for 20 ms after an order of dirty pages, further ones stay mapped, and clean victims go ahead. They leave once there are 32, or 160 in a process that pauses. Until then they take none of the frames that are kept free, and a write to one costs nothing.
A scan, a fork and a new child do not gather. A new daemon needs to know nothing, since the pages are simply dirty.

Our first version also took a gathered page that had been discarded and written again, which the policy by then listed. We and a second reader judged the stale entry harmless, since a victim is checked. A probe is not, and the daemon aborted in two seeds of the simulator.
A gathered page now bears the mark of one that the policy does not list, which it loses when it leaves.

| On the quiet guest, with pauses | Pages a test | 16 writers | Waits for a frame, a second |
|---|--:|--:|--:|
| No gathering | 61 | 71 (66-79) | 34 |
| **Three tenths of the free frames** | 150 | 84 (71-89) | 0 |
| Half of them | 249 | 84 (78-91) | 13 |
| Half, with clean orders twice as long | 246 | 79 (67-86) | 606 |
| Half, and no test; unsafe | | 90 (83-97) | 16 |

| Elsewhere | Without | With |
|---|--:|--:|
| 256 writers, on the quiet guest | 109 (102-114) | 106 (98-116) |
| Four writers, who do not pause, gathering 240 pages there | 66 (64-69) | 64 (59-69) |
| Six threads with 5% writes, on ten cores of a busy machine | 54 (40-66) | 59 (43-70) |
| Their tests a second | 879 | 100 |
| 16 writers, on the contended guest | 35 (12-63) | 41 (12-81) |
| 64 writers with 4 GiB, there | 74 (33-102) | 60 (17-121) |
| 256 writers, there | 62 (49-87) | 45 (25-61) |
| memcached, there | 35 (26-45) | 32 (28-43) |

The contended runs gathered up to 384 pages, and their pauses outlasted the deadline. Hence the bound of 160. Pauses were often given up there for a second, which spoilt the next settings' turns too, so those rows say little.

## Against 0.6.1

The kept design, on a quiet guest, in three alternations with 0.6.1 first. The build had the day's other work and the counters, which may cost it a little. No answer was wrong.

| | 0.6.1 | Now | Aim |
|---|--:|--:|--:|
| 16 threads with 30% writes, thousands of misses a second | 90, 90, 84 | 86, 86, 88 | |
| Of the rate with none | 0.48, 0.43, 0.48 | 0.55, 0.52, 0.48 | 0.8 |
| Their miss p99, µs | 672, 688, 770 | **983, 1,024, 1,016** | |
| 256 threads | 101, 96, 102 | 122, 119, 124 | |
| Of the rate with none | 0.29, 0.27, 0.33 | 0.38, 0.37, 0.38 | 0.8 |
| Their miss p99, ms | 4.4, 4.7, 4.1 | **5.7, 5.5, 5.4** | |
| 16 threads with no writes | 186, 208, 176 | **156, 166, 183** | |
| 256 threads with no writes | 348, 357, 313 | **323, 319, 323** | |
| `speed --only rewrite`, GiB/s | 0.83, 0.87, 0.86 | 0.84, 0.82, 0.85 | 1.6 times |
| `store memcached --mix --size 256M`, thousands of queries a second | 70, 70, 67 | 75, 77, 78 | Twice |
| Loading it, times native | 11.6, 12.0, 12.1 | 10.2, 10.3, 9.9 | 4 |

**Every aim is missed, and the bold figures are worse.** Sixteen writers have their rate back, but not their p99, which is about the length of a pause: 0.8 ms, where 0.6.1's way gave 0.4. But [shorter pauses did not help](slower-than-0.6.1.md#writers-miss-p99).
The ratios gain from slower readers too. That loss is untraced. It is not the notes for unchanged pages, which are off now, and whose switch changed nothing for readers.

In those runs, gathering by itself took 16 writers from 77 (73-80) to 87 (82-91), and eight threads with 5% writes from 127 (122-133) to 134 (131-139), with 204 tests a second for 908. memcached, whose pages are nearly all dirty, made 43 against 45.

## The roofline

**Scattered writes.** A reader's miss takes 83 µs of its thread. Lifting a page's protection took 75 µs, after a second fault that we put at 45. Its flush costs each running thread [12-15 µs](store-stalls.md#the-roofline-of-a-write).
With 30% writes and 16 spinning threads that adds 36 and 62 µs to each miss. So the rate is about 0.46 of the readers', even if eviction is free. Threads that sleep escape the flushes, and pay as much to be woken.
That is rough, but we measured 0.44-0.55, and the test accounts for under a tenth. In a profile the workers spent 2.4 cores in flushes, and 1.4 in what we take to be wake-ups. **The aim of 0.8 needs interrupts that are several times cheaper than these guests'.**

**A rewriting scan** could fetch 359 thousand pages a second on its link, and the aim is 335. Its own thread is a fifth busy. With no test and four times the slots it made 266, and nearly all those slots then waited to be sent.
Each page costs the host's workers 21 µs, of which 6 are the cipher's. On ten cores of a busy machine it held the partition's lock for 2.4 µs, no step over 0.55, and workers waited 7 µs for that. We found no one thing to remove.

## What failed

| Idea | Result |
|---|---|
| One lift at a time. Two that overlap make the kernel flush idle cores too, and a probe's call took 45 µs in place of 27 | 59 against 74, and 89 against 109. They queue |
| Mapping every page writable, with the tests shared | 75 against 71, and 92 against 109 with 1,000 more free frames |
| 1,000 more free frames | 76 against 74, and 123 against 109. They would come out of the reservation |
| An outbox of 4,096 or 8,192 slots, for the scan | 224 and 237 against 231 |
| 8,192 slots and 2,048 more free frames | 245 against 231, and 194 against 168 on the contended guest. That takes 32 MiB more for each job, and a daemon of 0.6.1 that took over would not find the pages in the further slots |
| Twice the window for writes | 205 against 231, and 249 against 245 with those slots |
| Ten times as long a spin for the partition's lock | The scan made 214 against 229, though workers waited half as long |
| Sending a whole turn's pages without a look at the pace | 219 against 229 |
| Lifting without a flush | By our reading, the kernel leaves the writable bit to a second fault only for a page that is shared, or not soft-dirty. `UFFDIO_COPY` makes neither |

## What is left

**Spinning between pauses** [had gained little](pauses.md#what-failed), but pauses are rarer now. On the quiet guest it took 16 writers from 87 (82-91) to 99 (96-102), and memcached from 43 to 49. On the contended one it took memcached from 32 to 38, and the writers' runs were too uneven to tell.
It is not built in. Its threads would burn their cores, frames ran short 5-17 times as often, and the daemon's p99 for a miss was two to four times as long. Try it next, with a measure of the queries' tail.

**The longest wait for a leaving page** was not worked on, and is still [about 4 ms](wanted-pages.md#results).

## What checks it

`eviction_test.cpp` checks the orders' sizes, the 20 ms and the quota. The simulator's processes gather, and pause for a third of their orders. Nothing is switched on for it, so the recorded soak has it too.
