# Donors with larger frames made reads crawl

A model found this, testing 0.4.0. With an MTU of 9000 on the donors and 1500 on a host, reads fell to 25 a second, and status said that all was well.

**Cause.** A path probe was echoed at its own size, which is the caller's. So the path passed for wide, and the listener went back to replies that never arrived.

**Fix.** The echo is as large as the listener's own datagrams. That costs nothing where the two agree.

**Test.** `test_a_host_with_smaller_frames_than_its_donors_gets_small_replies`.
