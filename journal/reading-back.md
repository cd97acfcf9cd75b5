# Reading copies back

## The problem

Only a page's host has its key. So a donor can change a page, fit the checksum to it, and pass every audit. The host accepted no such page, but it [went on counting the copy](bugs/unread-forgery-counts-as-a-copy.md).

Worse, donors hand forgeries on. If the honest holder was slow, or away for 3 s, its successor was filled from the forger, and the honest copy was then freed as the third. One liar so destroyed pages, though no store was lost.

## Options

| Option | Outcome |
|---|---|
| Move all copies off a donor that has served a forgery | Tried. It [destroyed good copies](bugs/draining-a-forger-destroys-good-copies.md), since the blame falls on whoever was handed one |
| Have the donor drop the page, and pull it again | Not built. Replies to reads are proved only by opening them, so a bad link could have both good copies dropped |
| Map the page dirty, so that it is written afresh | What 0.5.0 did. It mended only pages that a thread waited for, and only once they were evicted |
| Read every new copy back | Not built. Each repair would pass through the hosts' links, and a death would free nothing that this could save |
| Read back before a free, and overwrite in place | Chosen |

## The choice

For each copy the host notes the pages that may rest on another donor's word: all of them if it was filled from a copy that stays, or was found as a stray or by a new daemon, and otherwise those whose writes it missed.
A third copy is freed only once the two that stay have no such page. If its donor is down, it is left as a stray instead, so a death costs no reading. A drain or a balancing move fills from the copy that leaves, and costs none either.

It is enough to read the copy that was filled. If its source lied, it now has the right page. If it lies itself, its source has.

A forged page is overwritten with the right one under the same version, which seals to the same bytes. Nothing is dropped first, so a false alarm costs only time. One forgery with a fitting checksum has every copy on that donor read, since a network cannot make one by chance.

**Cost.** A donor that returns after its copies were replaced keeps them until as many bytes have passed the hosts' links. After a daemon's restart, each extent's first move reads 8 MiB. The fleet model leaves this traffic out.

## What a liar can still hide

- **Pages that nobody reads,** until [their turn in a slow round](bugs/unread-forgery-counts-as-a-copy.md). A check tells only what the donor answered at that moment, and it can change or drop the page straight after. So no amount of reading proves a later state, and a liar is a failed donor whose failure nobody has seen. If the other holder then dies, that is a second failure.
  The same holds for a child that is forked while the other holder is away, which the simulator found in 2 of 150 seeds. Its scenario now forks only before the forgery.

In no case is a wrong byte accepted. A page with no right copy at first made its reader wait, because a bad link looked the same. It is [now called lost](bugs/forged-last-copy-makes-a-read-wait.md), and [a new daemon knows what the last had found](bugs/new-daemon-forgets-a-forger.md).

## Evidence

The simulator's seeds from 2,000,000,000 forge 30% of one donor's pages, and then slow, restart and drain donors, and kill daemons. With frees that do not wait for the reading, 20 of 400 seeds lost a page's last right copy. With the wait, none did.
