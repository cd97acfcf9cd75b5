# Blaming donors for forged pages destroyed good copies

**Found** by a model, testing [a fix](unread-forgery-counts-as-a-copy.md) that moved all copies off a donor that had served a forged page. One donor's store was forged, and it was drained, as status advised.
A second host then called every donor a forger. Once a donor was added, 5,000 to 13,000 of its 32,768 pages had no right copy.

**Cause.** Donors cannot check the pages that they pull, so any move hands a forgery on to a sound donor. That one was blamed, and its good copies were replaced by ones filled from their partners, some of them forged.

**Fix.** The blame is undone. It lost pages with no second fault, while the old bug needs the other holder to be lost. A copy that leaves [still fills its successor](moves-spread-forged-pages.md), so a move keeps a good copy good.
The manual says to empty a forger, and not to drain it.

**Rejected.** Changing only the advice. Balancing moves pages as a drain does.

**What was left.** A donor that was ailing, or fell silent during the move, was replaced from its partner, which might be forged. That did destroy good copies, and is [fixed by reading back](../reading-back.md).

**Test.** `test_a_donor_that_has_served_a_forged_page_still_hands_on_its_good_ones` in `tests/faults/stores/test_forged_pages.py`. It forges different pages at two donors. A first version drained a forger instead, and passed without the fix.
In the finder's case the program now read every page rightly, 4 times of 4. Its scan of the stores had left out the added donor. With it, three runs counted 0, 0 and 8 pages without a right copy.

**The 8 pages.** A page that is dirty in the host's cache is left out of a move, since its stored version is no longer wanted. The forger keeps that version, so a scan of the stores finds it with no right copy.
We repeated this on 0.5.0, forging one donor and draining the other: six scans counted 18 to 32 such pages, and each time the program then read every page rightly. A page that was really without a right copy would have made it wait for ever.
The finder's stores were not kept, so this shows a cause that suffices, and cannot rule out the loss above.
