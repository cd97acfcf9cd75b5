# How widely to scatter

This weighs sets of donors, and counts bytes. It missed that [each process can be kept on few](groups.md) while the fleet still uses every pair.

Let each donor share extents with *S* others. All *S* then take part in its repair, but a second death among them
loses data. The model gives 7.6 Gbit/s of repair for each partner at 25 Gbit/s, and 3.05 at 10. The rest of this page is
arithmetic on those two rates, for 1.5 TiB and 3.2 s of grace; narrow scatter was not built.

| Donors | *S* | Repair at 25 / 10 Gbit/s | Losses a year, at 25 Gbit/s | Two that die together share an extent | They then lose |
|---|---|---|---|---|---|
| 40 | 3 | 582 / 1,445 s | 0.0022 | 8% | 512 GiB |
| 40 | 9 | 196 / 484 s | 0.0022 | 23% | 171 GiB |
| 40 | 39 | 48 / 114 s | 0.0024 | 100% | 39 GiB |
| 400 | 39 | 48 / 114 s | 0.024 | 10% | 39 GiB |
| 400 | 399 | 8 / 14 s | 0.038 | 100% | 3.8 GiB |

"Losses a year" assumes that each donor's machine loses its memory once a year, independently: *N S T* / year, where
*T* is the repair time.

I had expected narrow scatter to be much safer. Against independent failures it is not: *S* times as many partners are
exposed for an *S*th of the time. Only the grace period does not shrink, and it begins to show at 400 donors. Against
two deaths at one instant, narrow scatter makes a loss rarer and as much larger; the expected loss is the same.

**Chosen: scatter over all donors outside the failure domain.**

- With 40 donors, 60 s needs *S* ≥ 31, and the promised 10 minutes at 10 Gbit/s needs *S* ≥ 8. There is little to choose.
- With 400, groups of 40 would cut the number of losses by a third and make each ten times as large. They would also need
  all hosts to agree on the groups while donors come and go, and nothing else here needs agreement.
- Deaths at one instant have a common cause, such as a rack's power. Naming that as a failure domain removes the
  shared extents altogether, which no choice of *S* does.

The price: with 40 donors, two simultaneous deaths in different domains take some pages from nearly every large
process, where narrow scatter would usually have cost nothing. A fleet that cannot accept this needs a third copy.

The 8 s in the last row is arithmetic alone. The one model run with 400 donors held 96 GiB on each, and its repair ran
at a tenth of that rate, beside rebalancing; see [scale-runs.md](scale-runs.md).
