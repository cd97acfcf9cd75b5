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
