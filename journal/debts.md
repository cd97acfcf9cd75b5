# A run's debts are its own

The ledger used to charge every resident page to the free pool. Pages that arrive without asking, by `fork` or by an overdraft, then took it below zero,
and neighbours paid: first by getting no frame, and then, if the debtor was stalled, by losing those that they had.

Now such pages are a *debt* of their process. Debt counts against that process's target, so it evicts, and against nobody else's. It turns into an ordinary allowance
whenever the target has room and frames are free. So a fork on an idle host costs nothing, and a stalled process is never charged for more than was free.

The price is that debt is real memory beside the cache, once its pages have been copied. Two bounds keep it small:

- A `fork` waits while what running relatives owe, and [may have copied](guarded-pages.md), is more than the run's overdraft. See [what that leaves open](bugs/forked-workers-overfill-the-host.md).
- Overdrafts are debt only up to one run's bound for the whole host. Beyond that they are charged as before, since 48 runs could otherwise hold six more caches.

Counting shared pages exactly was not tried. The kernel gives that only by walking the page tables, which is too slow to bound a process that copies a gigabyte a second.
