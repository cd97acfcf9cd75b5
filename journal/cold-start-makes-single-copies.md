# A cold start on slow links stalls writes

**This is open.** A model confirmed it, testing 0.4.0. Twelve hosts begin to fill memory through donors' links of 120 Mbit/s, with `link` not set. Sound donors are called silent, writes wait for over a second, and some memory has one copy for a while.

**Cause,** inferred. The rate starts at 25 Gbit/s, so the queues overflow, and heartbeats wait in them.

No fix was tried. Starting slowly would change how every link's rate is found, and needs measuring on fast links too.

**No test shows it yet.** One with twelve hosts of three Python writers took nearly a minute, and passed both times that it ran.
