# A read of a page whose last copy was forged waited for ever

**Found by** a model.

**How it showed.** A page was forged in one store, and the other donor rebooted. The reader hung with every donor up, and status showed no loss.

**Cause.** A loss needed every holder to say that it lacked the page, and a forger says that it has it. The host could not go by its own failure to open the page, since ordinary replies do not authenticate their pages, and a bad link looks the same.

**Fix.** The last round of a read-back asks as a donor does when it pulls, so the whole reply is authenticated. 0.6.0's donors answer that too. A holder whose page does not open then counts as denying it, and the usual census gives the verdict.
Having the donor drop the page was rejected, since a dishonest one would not.

**Tests.** `test_a_page_whose_last_copy_is_forged_is_lost`, `test_a_child_whose_copies_all_come_from_a_forger_does_not_wait` and `test_a_link_that_spoils_every_page_loses_none` in `tests/faults/stores/test_forged_pages.py`.
