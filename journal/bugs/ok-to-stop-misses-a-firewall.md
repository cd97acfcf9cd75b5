# `ok-to-stop` misses a firewall between donors (open)

**Found by** a model, testing the unchanged programs of 0.7.0.

**How it shows.** One donor's stateful firewall let hosts in, but donors only at its `listen` port. `ok-to-stop` allowed a partner's reboot, and what the two shared still had one copy after 620 s. Status named no cause.

**Cause,** by reading. [The check of paths between donors](cuts-between-donors-are-unseen.md) goes by heartbeats, which use that port. Pulls go to the bulk port, which no donor tries beforehand. The host then tries one target after another, and reports nothing.

**Lead.** No fix has been tried. Have donors try each other's bulk ports.

**Test.** `test_a_donor_may_stop_only_if_its_partners_pages_can_be_pulled`, in `tests/faults/repair/test_firewalls_between_donors.py`, is expected to fail.
