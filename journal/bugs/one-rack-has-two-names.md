# A space after a rack's name made it another rack

**Found by** a model, testing 0.6.1.

**How it showed.** One donor of a rack had `failure-domain = "rack-7 "`. Status was OK and showed `rack-7` for both, and `at-risk rack-7` said that no process would lose pages. The rack's reboot then lost a third of a program's memory.
A carriage return, a no-break space or a capital did the same. In the same way a run missed its configured reservation, and commands missed a node or a run.

**Cause.** Names were compared byte for byte.

**Fix.** `src/base/names.h` says when two names are one: by Unicode's NFKC_Casefold, with spaces trimmed and collapsed, and all dashes alike. Hosts, donors and commands compare names only through it, so it covers flags, files, the library and what an earlier release sends.
Settings also trim names, users and addresses. A user's name keeps its case, as Linux does, so a wrong one is refused. A failure domain that is blank or not UTF-8 is refused.

A new host daemon works out each donor's domain from its name. So after an upgrade it finds two copies in one domain, counts them as one, and repairs the extent as after any loss.

**Rejected.**

| Option | Why not |
|---|---|
| Refuse such names, or warn | No node can tell that its `Rack-7` is another's `rack-7`, and a fleet that has them already would stay as it is |
| Have each donor announce the plain form | It would make a new loss. If all donors of a rack say `Rack-7` and one is upgraded, hosts of 0.6.1 see two racks. So a donor still sends what was typed |
| Put the plain form's digest in donors' rows | Each donor makes the others' rows itself. One that hears a row of its own that differs raises its version, so two releases would do that for ever |

**Cost.** Names that differ only in such ways can no longer be used for different things. A library, utf8proc, which programs do not load.
Until a host has heard a donor, it has only the row's digest. If no other donor spells the rack in that way, it keeps room for that donor as for a rack of its own. It places nothing there.
Letters of different alphabets that look alike still differ.

**Tests.** `tests/faults/donors/test_names_as_typed.py` and `src/base/names_test.cpp`.
