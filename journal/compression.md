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

## Measured

`tests/scale/compressed_scans.py` has each host sum a DuckDB table in memory, over the **simulated** link. The tables are generated: one has the numeric columns of TPC-H's `lineitem`, and the other random words.
These are single runs on 10 or 20 cores of a busy AMD guest, with two donors. Every sum was right.

| Hosts, link, cores | Table | Million rows a second | With `--compress` | Loading, s | With `--compress` |
|---|---|--:|--:|--:|--:|
| 4, 6 Gbit/s, 20 | Orders | 13.9 | **26.5** | 2.5 | 1.5 |
| | Random | 13.4 | 17.7 | 2.1 | 1.7 |
| 3, 1 Gbit/s, 10 | Orders | 2.4 | **5.1** | 6.2 | 2.5 |
| 3, 3 Gbit/s, 10 | Orders | 7.1 | 8.8 | 3.7 | 1.9 |
| 4, 6 Gbit/s, 10 | Orders | 10.2 | 13.2 | 4.7 | 4.0 |
| | Random | 12.1 | 12.0 | 3.7 | 3.1 |

The first setting leaves a host what the whole fleet would. There the target of 1.7 times is met, and the links are no longer full. The two that gained only 1.3 times were probably short of cores.
The random table's gain in the second row was not traced. DuckDB's other pages do shrink.

A lone scan of noise at 25 Gbit/s, three times in turn, rewrote 1.04-1.08 GiB/s without the option and 1.00-1.05 with it. It read 1.99-2.29 and 1.84-2.16, though reading then differs only by a look at 16 bytes.
