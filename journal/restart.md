# Surviving the daemon's death by storing almost nothing

**Problem.** The host daemon may be killed at any instruction, and its programs must neither read zeros nor lose a
write. The plan was to keep the whole page table (state, dirtiness, version) in shared-memory files and have each
program reconnect.

| Option | Cost |
|---|---|
| Store each page's state | Every transition brackets a system call (install, unprotect, drop), so each has a window in which the file and the kernel disagree, and each needs its own recovery rule. 16 bytes a page |
| Store only versions and copies, and ask for the rest | Recovery reads `/proc/PID/pagemap` for committed extents and audits every copy. 8 bytes a page stored, 1 in memory |

We chose the second, by argument rather than by building both. It rests on one rule: **protection is never put back**.
A mapped page that is write-protected has therefore not been written since it was mapped, and the kernel's bit is the
truth. The rule forbids cleaning a page in place, which we could not have done safely anyway, because a pinned page can
be written behind the protection.

Completeness of copies is not stored either. The same audit that follows a donor's restart follows the host's, so
there is one path, and it runs often enough to be trusted. It costs 8 KiB on the wire for each 4 MiB copy.

## No reconnection

A program that reconnects needs a timer or a socket to learn that the daemon died, and a stopped program never
reconnects, so its pages would go unrepaired. Instead the new daemon takes the evictor's descriptors with
`pidfd_getfd`, through a pidfd of that thread, since it has a descriptor table of its own. The library has no
reconnection code at all.

## Versions

The design bound each seal to (extent identity, offset, version), with a version for each page. Clones made by `fork`
then need a shared identity, and two sides that both count up from version *n* would reuse a nonce. One counter for the
whole host avoids both: a version names exactly one sealing ever, so it is the nonce, and the page number is the only
associated data. A discard sets the version to zero without ever letting it fall, because the next one is higher than
any before.

## Wrong guess

Adding a copy under the extent's name looked harmless until we listed late messages: a delayed *free* could destroy a
copy granted again on the same donor. Each copy now has a name of its own that is never used twice.
