# Quick builds, and a quick `make test`

## The problem

`make test` took 36 to 44 minutes on 32 cores. The product of 0.6.1 alone took 48 processor minutes to compile (43.5 user, 4.8 system), which a newcomer waits for at `make demo`.
The time was in headers: a source with nothing in it but the host's usual includes takes about 7 s, and there were several hundred. Every checkout began from nothing, and the stages mostly ran one after another.

## What was tried

| Change | By itself | Kept |
|---|---|---|
| One unit for each folder of a target, with `-g1` | 48 to 23.6 processor minutes for the product, measured on a crowded machine | Yes |
| `-g1` in place of `-g` | About a fifth of the compile time. The packages are built apart, with `-g` | Yes |
| ccache, with paths made relative to the checkout | A second checkout finds 172 of 174 units | Yes |
| clang-tidy's verdicts in ccache | A source is read again only if it, a header of its or the checks have changed | Yes |
| The Debian 13 system, kernels and other glibcs in the user's cache | They are fetched once for a machine, and not for each checkout | Yes |
| The simulator's seeds in five parts | Its longest program no longer sets the length of the unit stage. Each part repeats its first seed, to show that it is deterministic | Yes |
| The system and fault tests in one queue, longest first | One tail in place of two. Their durations add up to 263 minutes, most of it waiting | Yes |

A unit for each folder, and not for each target, keeps the build parallel and a change's rebuild short. Its price is that names in unnamed namespaces must differ within a folder,
and that a missing include can go unseen. So the lint reads each source by itself.

ccache cannot run clang-tidy, but it can be told that any program is the compiler. `scripts/tidy-in-place-of` runs clang-tidy and leaves an empty object if it finds nothing.
That gives exact invalidation by the preprocessed source and its comments, with no cache of our own.

We first ran 24 clusters at once, beside the other builds of glibc. With the longest first, the heaviest all began together, and the load passed 250 on a machine that had other work too.
Two emulated guests then gave no answer for a minute, and a third test ran out of its five. So 14 run at once, with nothing beside them. That stage is now over half of the whole, and the aim of 18 minutes is missed.

The tests that judge a wait cannot share cores with the rest, since that is what made them fail by chance. They run last, four at a time, each on eight cores.

## Times

One run on 32 cores, in a new checkout, with caches from a commit some twenty before. Little else was running.

| Stage | Seconds |
|---|--:|
| `build`, `lint` | 42, 113 |
| `unit`, `sanitize`, `threads`, `debian13`, `glibc`, `older_glibc` | 234, 386, 146, 211, 272, 147 |
| `timed`, in a run of its own | 183 |

On a fresh guest with 32 cores, `make product` took 71 s, against 101 for 0.6.1, each once. The aim of 15 processor minutes is missed, since each unit still parses the same headers.
