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

The tests that judge a wait cannot share cores with the rest, since that is what made them fail by chance. They run last, four at a time, each on eight cores.
