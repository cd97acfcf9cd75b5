# Rotating the cluster key

## The problem

A node read one key at its start, so a new key meant stopping the whole fleet. The key only signs handshakes and salts sessions' keys: pages have keys of their own.
So a rotation concerns the transport, and the list of members, which a node saves again under its new keys' names.

| Question | Choice | Why not the other way |
|---|---|---|
| When to reread | Every second, and for each `status` | A signal is one more step to forget, and daemons ignore `SIGHUP` so as to outlive a terminal. inotify misses a file that is replaced through a link |
| Which key a caller tries | The preferred one, then the other | With the preferred one alone, a node that missed a step would be cut off from peers that share a key with it |
| When sessions move | When their key is removed | Moving at the second step would spare a few lost requests, but each route would need two live sessions |
| How they end | Each session holds its key's flag, and looks at it for each message | A list of callbacks would need a lock on the path, or leave a moment in which the key still worked |
| Who is behind | Whoever differs from the command's own file | The majority is wrong for half of each step, and the four states read the same backwards |
| How a step is named | `--prefer NAME` and `--remove NAME` | A command that takes "the next step" undoes or overruns itself when it is repeated |
| A file with no key in common with the last | It is taken | It may be a mistake, but so does a node catch up after missing a whole rotation, and so is a stolen key dropped at once |

## What it costs

Two recorded programs ran on one host and three donors, on a machine with more runnable threads than cores. In three runs each, the longest access took 3, 41 and 45 ms without a rotation, and 36, 47 and 85 ms with one.
That is too noisy to show a cost. No donor was called silent in any. A large fleet, whose handshakes come to a donor within a second, was not measured.
