# Containers could read every program's keys

**Found by** a model, reading the manual of 0.6.1.

**How it showed.** The manual mounts `/run/farfence` into containers, and the default `state-dir` was inside it. Root in any such container could read the page key of every process on the host, and the token with which a process joins any run. `farfence up` had the same layout.

**Fix.** One rule, in `src/host/state/state_place.h`: a `state-dir` inside the socket's folder is kept beside that folder, and a link takes its place. It covers the default, a setting of one's own and `farfence up`.
A daemon that finds the state inside takes its lock, makes the link at the new place, and exchanges the two with one `renameat2`. So after a kill at any step the state is whole in one place. Its files keep their inodes, so they are not taken for a copy.
A container that is running loses sight of them at that moment. 0.6.1 follows the link, so going back needs nothing. Once the state has moved, a later daemon ignores what becomes of the link, since a container may be able to write there.

Where no rename can do that, the daemon refuses to start, and `--check-config` says so first. That is when the socket's folder or the state is a mount of its own, or the socket is in `state-dir` itself.

**Rejected.**

| Option | Why not |
|---|---|
| Move the socket instead | Running programs would never find it, and running containers would keep the old mount |
| Only change the default | It leaves a setting of one's own exposed. 0.6.1 would not find the state. And a daemon in a container would put it on a file system that ends with the container |
| Refuse every such setting | Every upgraded host would keep its programs waiting for an operator |
| Tighter modes | Root in a container is the owner |
| Copy it to another mount | That needs room for both, is not one step, and the daemon cannot know that the other mount lasts |

**What is left.** A container keeps what it has read or opened before the upgrade, the folder itself included. If you do not trust one, end it, and restart the host's programs.
The folder of ties beside the socket still shows half of each token to root.

**Tests.** `tests/faults/hosts/test_state_place.py`. A mount namespace stands in for the container.
