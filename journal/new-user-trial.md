# A trial by a reader of the manual

**The question.** Can somebody who has only the manual run real programs, and find out why a service is slow?

**The method.** The trial was made by a model that had read only the README and `docs/`, apart from `performance.md`. No person took part. It used the build of `b4d6f481`, on a machine whose 32 cores were 80-100% busy with other work.
Another model planted the causes of slowness. The reader saw only `status`, `top` and `explain`, and wrote each diagnosis down before it read the answer. Each case ran once.

## Real programs

Redis held 242 MiB under `redis-benchmark`, on a cache of 256 MiB. Beside it a script ran `tar`, `awk`, `git`, `su`, `xz -T2`, and a Python that hashed 768 MiB four times.
Both worked at the first try. Python's hashes matched a native run's, and Redis kept its reservation. The script took 46 s against 10 natively, with 4-18 MiB of cache.
A `BGSAVE` without `--headroom` was unfinished after about 50 s, when Redis was shut down.

## Planted causes

| Cause | `explain` ended with | The reader said |
|---|---|---|
| A scan with a reservation fills the link | The link, used by that scan (87%) | **Right.** `--paging-rate` then cut the service's miss p99 from 7.8 to 2.7 ms |
| The service shares one core with four busy runs | Cores, used by "daemons and unpaged programs" (95%) and those runs (5%) | **Half right.** It named cores, only guessed the four runs, and missed the one core |
| The service's limit is 4 MiB, of 55 | Cores | **Right,** from the limit in the heading, and against the verdict |
| The host daemon is stopped for 40 ms in every 100 | A donor (49%, 34% and 17% for the three), with the advice to drain it | **Wrong.** It said that the donors pause together |

The busy machine was a true cause too, which spoils the second and third cases. The third was repeated on quiet cores, with the answer known. `explain` then showed a slowdown of 1.44, and ended with "None of these waits is long".
The second could not be repeated there, through a fault in its script. So the fourth was added, on quiet cores. By then the reader had also read parts of the journal, and the source that prints those verdicts.

## What the commands got wrong

- `explain` never said that a run's own limit held it back. It advised `--reserve 14M`, which `set` refused because of that limit.
- It blamed donors for the host daemon's pauses, and showed a slowdown of 1.08 for a service that stalled for 37% of its time.
- It counted all the host's cores, and not the one that the service could use.
- It named a lone job as the cause of its own waits, and advised a reservation for a scan that had ended.
- A refused allocation of 3 GiB said that the program had "written only 0 B of the 0 B that it holds, so try `--commit touch`".

The commands were then changed for each of these, except that the slowdown still assumes usual miss times. This reader did not repeat the trial afterwards.

## What stopped the reader in the manual

| Obstacle | Change |
|---|---|
| The README had 30 known issues before any figure | Speed comes second, and the issues last, by who can meet them |
| Nothing led from the README's four commands to a real service | [A walk-through](../docs/getting-started.md), made from this trial |
| *Frame*, *partition*, *extent*, *window*, *overdraft*, *terms*, *inline*, *attach*, *ceiling* and *ailing* were defined on other pages, or nowhere | One table of words. The users' pages say *cache*, *process*, *block*, *options* and *raw* |
| Three donors of 2 GiB offered only 2 GiB, and the reason was under sizing | The walk-through says why |
| The options that Redis, Java and forked workers need were on three pages | One table opens the page on programs |
| "Why is a service slow?" came after every key of the JSON, and hardly mentioned too little cache | It opens its page, with that cause first |

## A second reader

A second model diagnosed the same four causes, after `explain` had been changed with knowledge of them. So this shows that those changes work, and says nothing about a cause that nobody has planted.

It had read only the README, `docs/monitoring.md` and the lines on `explain` in `docs/commands.md`. It ran each case once, on ten quiet cores, in the order below.
Ten seconds in, it ran `status`, `explain` and `top`. It wrote down all four diagnoses before it read any answer, and tried no remedy.

| Cause | `explain` said | The reader said |
|---|---|---|
| The host daemon is stopped for 40 ms in every 100 | A donor, "but the host daemon itself stood still for 40% of the time" | **Right.** Give the daemon processor time |
| The service shares one core with four busy processes | A core, used by that run (98%). The service may use only 1 of 10 | **Right.** Give it more cores, or move that run |
| A scan with a reservation fills the link | The link, used by that scan (83%) | **Right.** `--class batch` or `--paging-rate` |
| The service's limit is 4 MiB | Its own limit slows it about 1.5 times | **Right.** `--reserve 29M --limit 29M` |

`explain` alone named each cause, and `status` said OK in all four. Two things still misled:

- The service that lacked a core was told, in the last line, that it needs about `--reserve 4M`. That is the very size that slows it in the last case. The advice goes by the present rate of misses, which the wait had lowered.
  `explain` now says to mend the wait first, as a repeat of this case confirmed. `advised_reserve_bytes` is unchanged.
- Beside the stopped daemon, the table showed a slowdown of 1.08, while `top` showed a stall of 40%.
