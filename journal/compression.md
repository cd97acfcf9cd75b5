# Compression

**Problem.** When all hosts scan, 40 donors' links leave each of 300 hosts about 0.27 GiB/s, while the hosts' cores are idle. Real heaps halve under LZ4.

## Where the length lives

| Option | Verdict |
|---|---|
| In the page's label on the donor | A label has no spare bit, so this needs a new store format, and changes to syncs, rescues, audits and clones. Not built |
| In the host's table | Four more bytes of state for each page, and donors that pull would not know it. Not built |
| **In the ciphertext: a compressed page begins with zeros** | The store, its checksums and repair see a page like any other |

The zeros come first, so a donor that looks for them reads only the line that it touches anyway, and what it sends is one unbroken end of the page.
Real ciphertext begins with sixteen zeros once in 2^128. GCM's tag covers the length, so nobody can move the border.

A host mends a forged page by sealing it again under the same version, perhaps with another build of LZ4. Two plaintexts under one nonce would give the key stream away. So mends are always whole, and the number of blank bytes is part of the nonce.

A host does not know a page's length before it arrives. It books whole pages on its link, and what the replies left out comes off its next requests. So it is never ahead of the link in sum.

Donors still pull whole pages from each other, and no room is saved: any page may later cease to shrink.
