# A donor with smaller frames was filled at 2 MiB/s

A model found this, testing 0.4.0. One donor of a fleet with jumbo frames had an MTU of 1500, and repair onto it crawled.

The cause and the fix are those of [the same fault on a host](jumbo-donors-make-reads-crawl.md).

**Test.** `test_a_donor_with_smaller_frames_than_its_peers_is_filled`.
