# Operators' keys

**Problem.** With one key, a donor gets the same bytes from an operator as from any node, so it must obey both or neither. [Any node could destroy a host's pages](bugs/any-node-can-forget.md).

**Decision.** The handshake already proves that a caller holds the private half of an X25519 key. A command used a random one, and now uses the operator's. Nodes list the public halves in a file.
The check is in `admin::Server`, which every command passes. It names the two queries and refuses everything else, so a new command is guarded without anybody thinking of it.
The file is read for each command. Commands are rare, and that leaves no reload to forget: a revoked key fails at its next use, even in an open session.

| Option | Why not |
|---|---|
| Sign each command with Ed25519 | It would need its own guard against replays, which sessions have already |
| Keep a forgotten host's copies aside | Any holder of the cluster key can be a host, and take that room by grants |
| Obey only commands from the node's own machine | `forget` would have to be run on every donor |
| Obey everybody while a node lists nobody | The default would keep the bug |
| Refuse to start on a bad file | Programs would wait for a daemon over a file that only operators need. `--check-config` refuses it, and status warns |

**What the work showed.**

- A node keeps each command's reply under its caller and id, so that a repeat runs nothing twice. Ids began at 1, which was safe only while every caller was new. With a lasting key, a second command would have got the first one's reply. They now begin at random.
- `forget` tells many nodes, and calls it no failure if some miss it. So it first checks every node's list, from their status, and changes nothing unless all have its key.

**Limit.** Whoever had the cluster key could still join as a donor, until [donors had keys too](donors-keys.md). Somebody on the path can relay one listener's traffic to another ([the protocol](../docs/protocol.md#what-is-protected)). Neither lets anybody make up a command.
