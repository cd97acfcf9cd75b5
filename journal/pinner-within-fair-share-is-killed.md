# A new run that pins half its fair share is killed (open)

**Found by:** a model, testing [the bound on pinners](pinner-outgrows-its-overdraft.md), which caused it.

**How it shows.** Beside a busy neighbour on 256 MiB of cache, a new service wrote 64 MiB of writable and executable memory, and the daemon killed it, twice in two runs.

**Cause,** as read. No overdraft is forgiven within a second of drawing it, and a new run's quota grows too slowly.

**No fix has been built, and it has no test.**
