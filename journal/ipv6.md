# IPv6, and fleets with both families

## The problem

A node listens on one address, and its requests leave from there, which firewalls rely on. But a fleet that moves to IPv6 has nodes of both families for a while, and donors pass every address on to all.

| Option | Verdict |
|---|---|
| Refuse to mix | A move would need a second fleet |
| Two sockets for each port | Every poller would read two, in every fleet |
| Always one socket for both, with the source named in each send | Every fleet pays for a control message, and a kernel without IPv6 needs a second path |
| A socket of the node's family, replaced by one for both at the first call to the other | Chosen. A fleet of one family has the sockets that it had. A port loses its replies in flight once |

None was timed. A socket on loopback is never replaced, since it would then listen beyond it.

## Names

A name gives all its addresses. But a donor listens on only one, and a seed that never answers holds up the proof that a page is lost. So names that have both kinds of record would have given every
existing fleet a dead seed for each donor. A daemon therefore keeps to its own family if the name has any of it. A command asks all, and waits 1.5 s for those that are silent.

Link-local addresses are refused, because a zone means nothing on another machine.

## The exporter

Debian 12 builds CivetWeb, which the Prometheus library serves through, without IPv6: `mg_check_feature` says so. The exporter now uses libmicrohttpd. That brings in GnuTLS, so starting any `farfence`
command takes 20.4 million instructions instead of 14.1. Replies are no longer compressed. Two things went wrong at first: CivetWeb had been ignoring `SIGPIPE` for us, and without `MHD_USE_ITC` a refused connection stayed open.
