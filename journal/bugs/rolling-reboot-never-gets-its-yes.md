# On a full but healthy fleet, `ok-to-stop` said no for good

**Found by:** A model.

**How it showed.** Four donors were at the ceiling, 62, 67, 67 and 68% full. The stop was repaired when it was made anyway.

**Cause.** [The check for misplaced room](ok-to-stop-but-repair-never-ends.md) assumed that the emptiest domain has all the partners, even if it has fewer copies than that.

**Fix.** Each domain is tried, with no more partners than it has copies.

**Left.** It still assumes the worst placement that is possible, since status does not say where the partners are.

**Test.** `Health.ADomainHasNoMorePartnersThanCopies`.
