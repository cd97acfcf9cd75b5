# Language runtimes and servers

We ran some forty more programs from Debian and conda-forge with a small limit, and compared their output and their
resident size with a native run's. None read a wrong byte. What went wrong was where memory lay, which a check of output alone does not show.

| Program | Symptom | Cause | Now |
|---|---|---|---|
| LuaJIT 2.1 | A loop of under a second had not ended after 20 | Its code must be within a jump of the executable, and we ignored the hint, so it asked for ever | A small mapping that is hinted near code gets that place, locally |
| OpenJDK 25 | 292 MiB resident with a limit of 64, and no miss | It demands a low heap with `MAP_FIXED_NOREPLACE`, where 17 hints | A JVM is told that the address is taken, and then takes any |
| MariaDB 10.11 | Did not start | InnoDB reserves 8 TiB | The reservation begins in the arena and goes on past it |
| .NET 10 | Did not start | It reserves 252 GiB on a machine of 125, which left no room for its next 2 | The same |
| Go 1.19 and 1.26, position-independent without cgo | 395 MiB resident with a limit of 32 | Its `mmap` is inline and names no far address | Refused, as static programs are |
| SBCL, Racket | The whole heap local | The first maps it writable and executable, the second with `MAP_32BIT` | A message |
| MongoDB 8 | The same | Its allocator demands addresses that carry a tag | A message |
| QEMU with `-sandbox on,spawn=deny` | Killed by `SIGSYS` once it faulted often | Its filter covers our threads, and allows `clone` only with glibc's flags | Keepers start with those |

## Choices

**Hints.** Taking every hint would leave local the heaps of V8, Go, GHC and OpenJDK 17. So would taking one once the program has
rejected our answer, since Go and the JVM reject several before they accept any.

**`MAP_FIXED_NOREPLACE`** cannot be refused to all: it is also how a program says that no other address will do. So the rule names the JVM.

**Vast reservations** must be contiguous, so the arena's top has to be free, and mappings used to begin there. They now begin at
64 GiB. The price is that the break stops there at the latest, after which `malloc` goes on with `mmap`, and that one mapping has at most
192 GiB of far memory. A process commits 128 GiB at most by default. The arena cannot grow without a new channel format.

**Go without cgo** was not tried with a trap on `mmap`: the filter cannot tell its calls from the dynamic loader's, which come before our handler.

**Left as they are.** Node reserves 10 GiB for each WebAssembly memory, so it gets 25 and then an exception. ZGC's heap is a shared mapping,
which is never far.
