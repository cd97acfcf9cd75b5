# Store format 3

**Problem.** Format 2 bound a page to its copy by 8 bits, did not say whose it was, had no spare room, and carried code to stay usable by 0.4.0. Its file was sparse, which [a donor that owns its memory](owned-memory.md) has no use for.

## Binding a page to its copy

| Option | Verdict |
|---|---|
| A wider counter for each body | After a return to a backup, two histories count to the same number |
| The copy's id in the checksum | Clones share a body, so a fork would rewrite every label |
| **A random salt of 64 bits for each tenancy, in the record** | Chosen. The former salt is kept too, for labels that a kill left behind |

Body and salt no longer fit the one word that changed atomically. So a record has two tenancies, and a bit of its check word picks one.

## Whose it is

The cluster key alone would lock a donor out of its own pages when the key is changed. The address alone would forbid a move. The name is the same in every local cluster. So a store is another's only if both key and address differ.
`down` goes by the address, which is random for each local cluster.

## Migration

| Option | Verdict |
|---|---|
| Keep bodies where they are, and rewrite only the tables | Instant. But larger records do not fit between the groups, the serving code would accept unsalted pages for ever, and the file would stay sparse |
| Shift bodies within the file | Moves overlap, so each needs a journal |
| **Move each body to a second file, and punch it out of the first** | Chosen |

It keeps no record of its progress. The plan follows from the old tables, which never change, and a body has moved if and only if its old labels are gone. A test kills it at each of its system calls in turn.
A store of the real 0.5.0, with 57 copies, of which 19 were rescues and 15 were clones, came through three kills with all 52,143 pages equal.
It takes time in proportion to the pages. This release breaks the protocol, so programs have ended, and stores are nearly empty by then.

Copies of 0.3.0 shared one odd ticket, which the rescuer had to know about. Each now gets a random one. The cost is that both replicas of such an extent may be rescued, until their host is forgotten.
