# What broke at scale

## How to hold 60 TiB in a model

The seeded simulator runs whole partitions on real pages, which ends at a few hundred MiB. A fluid model would have been
quick, but would have shared my beliefs about the code. So `fleet_model` runs the shipped logic message by message, and
leaves out only the bytes: the donor is compiled against a store that keeps one bit for each copy, and one for each page of a
copy being filled. It costs 15 to 25 s for each simulated second. Tuning was done on a quarter of the fleet.

It was worth it: the credit had passed a fluid test.

| Found | By | Now |
|---|---|---|
| All hosts crowded the same donors, on the same stale loads | The model: p99 tripled with more data, and nothing else changed | Fixed; [rebalancing.md](rebalancing.md) |
| Repair too slow for 60 s, and bursts in front of faults | The model | Fixed; [credit.md](credit.md) |
| All hosts' sync requests came at one moment | The model, on slow links | Spread over 250 ms. It helped little there: 1,262 to 1,163 µs |
| A few scans collide on one donor while others idle: 47% of linear at 8 on 8 | A real run | Read-ahead uses whichever copy has credit. That gives 66%, which is 84% of what the donors can send |
| Repairs wait behind moves at the emptiest donors | The model, with 400 donors | A sync says whether it is only a move. That repair still takes 5.6 s, as it did before |
| One thread takes in all pulled pages, more slowly than the model assumes | The donor's benchmark | Several do. The model's 7.6 Gbit/s is still unproven on real processes |
| Demand reads wait behind repair's long messages | The model's small fleet | Pulls take eight pages at a time |
| Two of 14,400 processes lost a page | 300 separate hosts | Fixed; [uncounted-moves.md](uncounted-moves.md) |
| Writes waited 2.3 s behind the audits that follow a donor's restart | 300 hosts | Audits run on other threads than writes |
| Writes still wait up to 1.5 s while donors restart 2 s apart | 300 hosts | Open. Donors were silent for up to 1.1 s, their audits overlapped, and 1% of the datagrams sent to them in the run overflowed a socket. Which of these matters is not known |
| An access waited 0.76 s on separate one-core machines | A real run | Cause not isolated |

The records of the first run on 300 separate hosts were lost before its figures had been written down. [The figures](scale-runs.md)
are from a second, for which only 206 hosts' machines could be had.

## A test that I loosened, and tightened again

The model's quick test first held the worst second of a repair to 1.5 times the steady p99. Its fleet has 8 donors at
2 Gbit/s, where one death takes an eighth of the links, and it gave 1.8. I blamed the small fleet, and held only the whole
repair's p99 to the limit. The cause was in the product: with shorter pulls the worst second is 1.1-1.2 times the steady
one, and the test has its first limit again.

## Two measurements that misled

Throughput was first counted in the scans themselves, which gave a host 233 Mbit/s on a link of 200: a fifth of a small scan's
pages were cache hits. It is now counted in pages read from donors.

Metadata seemed to grow by 0.52-0.54% of memory. The larger process of each pair had a larger cache too, and so used more of its
outbox, a cost that ends at 8 MiB. With equal caches the growth is 0.49-0.50%, and a whole process of 100 GiB costs 0.51%. Of its 20 bytes a page, 16 are the version and the
kernel's entry. Giving back the state bytes of extents that hold no frame would save one more, but would put `madvise` on the path
of sparse random faults, and was not built.
