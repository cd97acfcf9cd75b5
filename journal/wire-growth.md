# A wire that grows

## The problem

Messages were bare structs, so any new member moved all that followed, and two releases could not talk. Each upgrade ended every program in the fleet.
The coming work needs new members in headers, array items and replies, and must not slow a page's read.

## The options

| Option | Verdict |
|---|---|
| Protocol Buffers, Cap'n Proto, FlatBuffers | Not built. Each replaces every struct and call site, and pages would still need their own path |
| A size as each struct's first member | Not built. It costs a word for each array item, and breaks structs that are initialised by position |
| Sizes exchanged in the handshake, and a table of each kind's parts by which the transport translates | Not built. Free between equal releases, but the table would repeat the code, and a slip would show only in a mixed fleet |
| A word before each series of parts of one size | Chosen. `Writer` and `Reader` do it alone, so nothing is registered, and no call site knows |

A part of the reader's own size is used in place. Any other is copied, and padded or cut, into memory that the reader owns, so `take` does not compile on a temporary reader.
The last series is marked. Without that mark, an old reader would take a new part for a page, and a new reader a page for a part.

Features alone are not safe: a node can go back a release between the check and the send. A word of required features in each header would settle that, but the envelope, head and page of a reply come to
exactly three frames on IPv6 at an MTU of 1,500, and one more word makes four. So what must not be ignored goes in a new kind. For the same reason the envelope's length took the counter's top byte, and the envelope stayed at 56 bytes.

A handshake is cut to the shorter of the two ends' lengths. So no answer is larger than its question, and both derive their keys from the same bytes.

## What it costs

Instructions outside the kernel for one page's read and reply, at both ends together, by callgrind over 10,000 round trips through the real transport. Nothing was opened or mapped.

| | Instructions |
|---|--:|
| 0.5.0 | 5,875 |
| Sizes, wide addresses and two keys, with a sealed reply's tag over a fixed 528 bytes instead of 384 | 6,996 |
| The same, with the tag over the head alone | 6,186 |

The fixed length was the first attempt at leaving heads room to grow. The head now says where it ends, which needs no limit. The remaining 311 instructions were not timed. The copy between unequal releases was not measured.

## Addresses

An address is 24 bytes, with IPv4 inside IPv6. The host's state keeps two and switches by one word, since the daemon may die at any instruction.

4,096 donors no longer fit one message, even at 18 bytes each. The list comes in pages of 1,024, and the digest that a caller already echoed is the cursor, so callers keep nothing new.
A page cannot be called lost while any donor's list is half read. Lists of over 2,048 used to go without the donors' sizes, and now have them.
