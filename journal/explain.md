# What `explain` shows at the quota

The controller's curve is smoothed over ten epochs, made convex, tabulated on a coarse grid, and leaves out waits for
read-ahead. `explain` printed it as it was, and marked the next size above the quota. Seven runs shared one host, on a
busy machine. These are misses a second, 14 s after their start; the two sets of columns are from different trials.

| Run | Counted | Marked row, before | Counted | Marked row, after |
|---|--:|--:|--:|--:|
| Graph, a quarter cached | 2,077 | 1,747 | 2,143 | 2,136 |
| Graph that nearly fits | 97 | 17 | 121 | 120 |
| Graph without a limit | 940 | 785 | 1,550 | 1,543 |
| Uniform, nearly fits | 1,137 | 540 | 1,388 | 1,391 |
| Scan | 460 | 0 | 671 | 661 |
| Hot set | 1,116 | 547 | 835 | 832 |
| Two processes | 1,621 | 1,327 | 1,790 | 1,799 |

Interpolating at the quota would have mended the graphs, but neither the scan nor the runs near a cliff. Changing the
controller's curve would have changed its decisions, which were not at fault. So the marked row is now the counted
figure, and the other rows are moved to meet it. Its agreement is therefore by construction, and says nothing of the
estimates at other sizes. `farfence bench quotas` judges those.

## Advice

The reservation for a slowdown is read off the same curve, so the slowdown has to be true. The daemon times only part of a miss. We ran a program of 128 MiB with skewed reads under several limits,
once each on ten cores of an AMD guest. Its real wait was about three times the timed one if it slept, and under twice if it spun. These estimates used twice for both:

| Limit, MiB | Spinning: real | Estimate | Sleeping: real | Estimate |
|--:|--:|--:|--:|--:|
| 120 | 1.36 | 1.31 | 1.91 | 1.36 |
| 96 | 1.77 | 1.95 | 2.56 | 2.35 |
| 64 | 2.36 | 2.09 | 4.06 | 2.27 |
| 32 | 3.05 | 2.89 | 5.65 | 3.39 |

So services now count twice, and jobs three times. From the spinning run at 64 MiB, the advice for 1.5 was 99 MiB, where about 112 was right. That is why the recipe asks again at the advised size.

A run that has never been short of frames is not probed, so its curve is pure presumption. `explain` says so instead of advising. An ended run's curve is the sum over its epochs, since its last seconds are seldom typical.

## What a new user's trial changed

| Planted cause | What `explain` said | Now |
|---|---|---|
| A service's `--limit` was too low | That no wait was long. `set` refused the reservation that it advised | It ends with the limit, and advises both terms |
| The host daemon was stopped for 40 ms in each 100 | To drain a donor | That the daemon stood still for 41% of the time. A donor is blamed only for 70% of the donors' wait |
| A service shared its one core with four busy runs | That the other cores' users had 95% | It counts only the cores that the run may use |
| A scan had ended | To reserve 14 MiB | That a scan gains little |

What a reply does not account for is still counted as the donor's. To time each step of a worker would cost every miss, so the daemon instead sums how late its own sampling thread wakes.
The table of slowdowns uses the host's usual time for a miss, so it does not show such stalls.
