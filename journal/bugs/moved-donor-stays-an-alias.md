# A donor's new address stayed an alias

A model found this, testing 0.4.0. All donors restarted at once, each at its neighbour's address. The host never used any of them again.

**Cause.** A donor answered at its new address before it was missed at its old one, so the new one was filed as an alias. Aliases were asked again only once a donor was down, and none becomes so while none is up.

**Fix.** A donor's aliases are asked as soon as it is not up.

**Cost.** A donor that has two addresses may change between them after a short silence.

**Test.** `test_a_host_follows_donors_that_take_each_others_addresses`. It pauses the host, so that the heartbeats leave together.
