# Rescue rests on progress, and each donor answers for its own pages

This replaces two rules of [the first design](rescue.md): that a host which is heard does its own repairs, and that a taker finds out for itself what to pull.
The options that were not chosen were reasoned about, not built.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| When do donors stand back? | While the host's count of unsafe extents is zero, or reaches new lows | A flag that says "I can repair". A host does not know that it is about to crash, or that its syncs will fail. Any fall of the count: a daemon that restarts every 2 s audits the same extents each time |
| Why not survey every host all the time? | A healthy fleet sends no survey | It would cost 2,000 messages a second on each of 40 donors, for good |
| How are two copies compared? | By digest, and if those differ, by the versions of their pages, which the holder *offers* | By digest alone. It cannot tell a discarded page from a missing one, or which copy is behind |
| Who fills a copy? | Each holder offers its own pages, to any holder in another failure domain | The taker, from all sources at once. That needed its own round, and a sync names only three |
| May a host's own copy change? | Its empty places are filled. That needs no room, which matters most with three donors | Overwriting older pages too. A clone that was granted late, or a misplaced page, has a later version and the wrong contents, and only the host can tell |
| When is another taker tried? | When the same pages have been lacking for 4 s, and no taker both tries to pull them and has lately pulled anything | After a fixed time. A taker's queue can be minutes long after the loss of 1.5 TiB |
| How does a restarted donor know which rescues it may free? | Their ids derive from a salt in the owner's record, which is erased when the host lists them | A flag for each copy. The record has no free bit, and stores of format 1 must open whole |

## Cost

- A host that cannot reach zero, for example because one extent has lost both donors, is surveyed for as long as that lasts. So is one whose repair is set back by a second failure, until its count is below the earlier low.
  Donors may then make a copy that the host was about to make, and the host frees one of them.
- Each pair of copies that differ for good costs an offer of 8 KiB in each round. A donor sends at most 1,000 a second.
- Discarded pages are copied to the partner that lacks them.

## What is left

A copy with outdated pages needs a rescue beside it or elsewhere, so in a full fleet of three donors those pages can stay single until the host returns.
