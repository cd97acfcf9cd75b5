# Three leads that showed no loss

A model raised each by reading, and another staged it on real daemons.

| Lead | What happens | Test |
|---|---|---|
| A child does not inherit its parent's lost pages | It gets `SIGBUS`, whether or not the parent has touched them | `test_a_child_inherits_a_lost_page_whether_or_not_its_parent_has_touched_it` |
| An address that a donor has left blocks a loss's verdict | It does, for a host that has booted since. Status names it, and `forget` ends the wait. Another donor could have been there, so this stays | `test_a_verdict_waits_for_an_address_that_a_donor_has_left_only_until_it_is_forgotten` |
| Two clones first start at their image's `listen` | They keep one identity if the firmware's ids are alike too. Donors refuse the second, and free nothing | `test_clones_that_first_started_at_their_images_address_free_nothing` |
