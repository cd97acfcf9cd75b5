# A running host that is cloned, or set back

## The problem

A model found it by reading, and for 0.6.0 it became a rule for operators. A snapshot of a host's memory has its daemon's keys, versions, sessions and uptime, so nothing inside the machine tells a second run from the first. That does harm in two ways.

- **Donors serve both.** The runs give one version to different contents, and a store lets a page replace another of the same version. So either run can destroy the other's pages, or read them.
- **Nonces repeat.** The version was the nonce of AES-GCM, and a lane's counter is that of its GMAC. One repeat shows the XOR of two pages, and gives away the key that authenticates.

A model then ran the real programs in a QEMU guest, with donors outside, saved its memory, let a program rewrite its heap, and went back. Donors dropped the second run's messages as replays until its counters had caught up, which took 25 s. They then took it for the host again. In both tries the program had not finished its next write after about three minutes, and nothing said why. No wrong byte was seen.

## Who may write

| Option | Why not |
|---|---|
| Ask the hypervisor, by its generation id | Not every one has it, and the news can come after the first write |
| Draw versions from the clock, or at random | The clock goes back too, and a version has only a few bits to spare |
| Keep part of each page's seal on the host | Ends wrong reads, but the clone still destroys pages, and the table doubles |
| Raise the incarnation every few seconds | Both runs pass in between |
| **Number each request, and say how many answers came before it** | Chosen |

All but the last were judged on paper. [The protocol](../docs/protocol.md#histories) has its rules. A number alone would not do, since the second run's catch up, as the lanes' counters did. The count of answers cannot catch up, because that run gets none.

The donor only drops the request, and tells the latest step that it took. The host gives the verdict, since it alone knows what it has sent. So no repeated, delayed or misdirected datagram can stop an innocent daemon, and nor can a donor that was itself set back.
Our first version did stop one. It named each history by the hash that tables use for an address, which adds the port to the IP address. Another model reached one donor at two addresses with the same sum, as a container's published port gives, and the host took itself for a clone. The name is now derived from the whole address under a key.

The daemon marks its state before it exits. Otherwise its successor would have a higher incarnation, and displace the first run.

If both runs go on from the same instant, each can be ahead at another donor, and both stop.

## Through restarts

At first [a restart of either end hid the second run](bugs/restarted-donors-serve-a-snapshot.md). Both ends now save their half. A false verdict stops a host's programs, so what a donor saves must never be ahead of the truth, and what a host saves never behind it.

| Option for the donor | Outcome |
|---|---|
| Save four times a second | A kill would forget steps whose writes are in the store |
| Change the record in place | The step and its check word are two stores, and a kill between them would cost the record |
| A file beside the store | It would not move or end with the store |
| **Write the host's record anew for each step** | Chosen. It takes only a reader's lock of the catalog, so no read waits |

An old store only knows less, so its backups need no care. But the count of answers has 32 bits, and a backup can be older than one turn of it. So all answers between two steps now count as one, and two steps that are 2^31 apart are not compared.

A restored backup of the host's state has old counts, just as a snapshot has. The uptime does not tell them apart, since a snapshot's catches up. The file's ctime does: no tool can restore it, a snapshot takes it along, and the daemon's stores through its mapping leave it alone. So a daemon records it, and its successor begins new histories if it has changed.

**What is left.** A snapshot passes if its state file is also copied, touched or restored, or a daemon of 0.6.0 runs on it, before it meets a donor. So it does at a donor of 0.6.0, and at one that is empty, which has no page to spoil.

## Nonces

The second run seals and signs before any donor can tell it to stop, so a repeat has to be harmless. A round trip between sealing and sending would also do for pages, but would slow every write-back.

A page's seal is now the GMAC of its contents, number and version, encrypted under another key, and it serves as the nonce of the encryption. That is the scheme of a synthetic IV, made of the AES-GCM routines that were there. A repeat shows only whether two pages are the same. A session's tags are encrypted in the same way. No cryptographer has read either.

## Cost

Speed was [measured](figures-0.6.1.md#against-060) only together with the release's other fixes.

- Every datagram of a session has 16 more bytes, which is 1.1% at an MTU of 1,500. Each message takes one more short GMAC at both ends, and each bulk request a lock.
- Sealing and opening each hash the page a second time, and sealing copies it.
- A daemon of 0.6.0 refuses to take over a process that attached under a later one.
- One dishonest donor can stop a host's programs.

## Tests

`tests/faults/hosts/test_snapshots.py`, `src/net/history_test.cpp`, `test_a_host_is_no_clone_for_reaching_a_donor_at_two_addresses`, and `AVersionThatACloneRepeatsShowsNothingOfThePages`.
