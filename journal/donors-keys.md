# Donors' keys, and encrypted messages

## The problem

The cluster key is on every host, and it was all that a donor had to show. Whoever took it from one host could start two donors, get both copies of a page, and stop them. One forged `out_of_step` stopped a host for good.
Names and status crossed the network as they were. [The bug's file](bugs/cluster-key-is-all-the-trust.md) has the tests.

## Who says that a donor is admitted

| Option | Verdict |
|---|---|
| A list of donors' public keys on every node, as for operators | Not built. Each new donor would mean copying a file to 340 machines |
| A command that tells every node | Not built. A host that was off, or is new, must hear it second hand, and that needs a signature anyway |
| A second shared key, for donors | No use: hosts would need it to check it |
| Operators' keys sign donors' | Not built. Revoking an operator would shut their donors out. The `operators` file may also be missing or broken on a running node, and the exporter has none |
| A donor makes its key, and an operator admits it over the network | Not built. The operator must compare fingerprints by eye, or else admits whoever answers |
| An admission key signs each donor's key, on the operator's machine | Chosen. It is one command, and no new message |

The admission key's public half is a line of the cluster key's file. That decided most of the rest. Every node and command has that file, rereads it, and does not start without it, and status compares it.
So no node can lose the line and keep the key, and no message turns the check on or off. A daemon of 0.6.1 refuses such a file, which is right.

Two things could still have undone it. The manual copies the file with `cp`, so a node may read half of it: the keys now come last. And an operator's machine may have an old file, and send it with the next rotation: a running node refuses a file that trusts nobody.

At first every donor needed `admit`, which broke each script that runs a whole fleet on one machine. Now a donor with no key admits itself if it can read a trusted admission key beside its cluster key. Whoever can read that could admit it anyway.

## The handshake

| Option | Verdict |
|---|---|
| The donor's lasting key is its X25519 key | Not built. It saves a signature's check, but a stolen file would open recorded traffic, and let its thief pose as any host or operator to that donor |
| A signature over each handshake | Not built. A restarted donor would sign once for each host, on the thread that answers heartbeats |
| The donor's key signs the X25519 key of each start | Chosen. The key derivation is unchanged, and the handshake only grows |

The trust and the donor's own proof are part of the object that a session holds as its cluster key. A change to either replaces that object, which ends the sessions by the flag that each message already tested.
So no session is ever judged again, and a service's read gained no check.

## What a holder of the cluster key could claim

| Claim | Now |
|---|---|
| To be a donor, to a host or a donor that calls it | It gets no session. That covers `out_of_step`, denials of pages, tables and lists, and a real donor's store identity at any address |
| To be a donor, as a caller | Its heartbeats, surveys, offers and pulls of others' pages are refused. Refusing every pull was a mistake: a host pulls its own pages to prove a forgery, and such a read then waited for ever. It never enters a table, so no host waits for it before a verdict |
| A donor's address, in a host's heartbeat | Donors call there a few times, and list only what answers with a key. Such hearsay could fill their table, and now gets half of it at most |
| To be a seed that never answered | It still counts as silent, so a verdict waits. Seeds come only from settings and from admitted donors |
| Another host's identity or incarnation, to a donor | Never possible: the handshake proves the key |
| The same, to a command | It was possible, and would have got a yes from `ok-to-stop`. A host's listener now uses the host's key, and the command compares that with the 64 bits of the identity |
| Figures that cancel another host's | `ok-to-stop` summed hosts' sole copies in 64 bits, so one host could wrap the sum to zero. Sums now saturate |
| That a hello had fewer features, or no history | A caller did not compare the challenge with its hello, so somebody on the path could have turned off the detection of clones. It does now |
| Another host's `home`, so that its boot seems ended | It is a keyed hash, and now travels encrypted. Whoever recorded it earlier [could lose that host's pages](bugs/recorded-heartbeat-ends-a-boot.md), so a host that checks donors has another |
| To be a host that needs all the room | Still possible. Hosts have no keys of their own, since the key was stolen from one |

## Encryption

| Option | Verdict |
|---|---|
| Every message | Not built. It would encrypt each page twice, and copy what a donor now sends from its store |
| The control class | Too little: surveys and offers are bulk, and name hosts and domains |
| All but reads, writes and trials | Chosen. A new kind of request is then encrypted unless somebody decides otherwise |

Plain GCM under the lane's counter would repeat a key stream on a cloned machine. So messages are encrypted as pages are, with the veiled tag as the nonce.

## What it costs

Both ends in one thread, through the real transport on loopback. Instructions are by callgrind over 10,000 round trips, outside the kernel. Times are the medians of three alternating runs, on a crowded machine.

| | 0.6.1 | With donors checked |
|---|--:|--:|
| A page's read and reply | 7,645 instructions | 7,768 |
| A control request, and a reply of 650 bytes | 11.8 µs in each run | 12.9-13.0 µs |
| A host's handshake with a donor, and its first read | 312-330 µs | 604-637 µs |

The read's 123 instructions were not timed. The handshake's two signatures are checked by the host. A donor checks only other donors', so a restarted one does no more work for its hosts than before.
