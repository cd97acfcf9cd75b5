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

**Vast reservations** must be contiguous, so the arena's top has to be free, and mappings used to begin there. Our first
answer began them at 64 GiB (`ea08895`). That cut the arena in two for good, and the independent check found that two reservations of 100 GiB no
longer fitted. Now the first 8 GiB of mappings lie below the break, and the other 248 GiB are in one piece. The price is that a vast reservation must come
before the ninth GiB of mappings; MariaDB's and .NET's do. The arena cannot grow without a new channel format.

**Go without cgo** was not tried with a trap on `mmap`: the filter cannot tell its calls from the dynamic loader's, which come before our handler.

**Left as they are.** Node reserves 10 GiB for each WebAssembly memory, so it gets 25 and then an exception. ZGC's heap is a shared mapping,
which is never far.

## Differences from Linux that the suites showed

Each was reproduced by a small program, natively and with a limit of 8 MiB. Three were fixed: `exec`, and a raw `rt_sigaction` for `SIGSYS`,
crashed on a bad pointer, and `mprotect` refused `PROT_SEM`. The rest are in the manual's list of what is not supported.

A shared robust mutex could stay locked after its owner's death: see [robust-mutexes.md](robust-mutexes.md).

**A filter for all threads** meets ours. As root, the evictor's own filter makes the kernel refuse it. Otherwise it binds the evictor and
keepers: Firefox's traps their `ioctl`, and they block every signal, so its content processes died of `SIGSYS`. Sparing our threads would leave a
hole in the program's sandbox. A filter on the calling thread alone, which failed one of 13 calls that we make, gave errors but no wrong byte.

| Program or call | Cause |
|---|---|
| Go with `CLONE_NEWUSER` | Only then does it fork without `CLONE_VM`, and it has blocked all signals inline. The parent dies, not the child |
| `process_vm_readv` on a stopped process | Its evictor is stopped too, so no frame comes free. 541 pages were read, and the other 15,843 after `SIGCONT` |
| `PR_SET_TSC` | Our spins read the counter, with signals blocked |
| `MAP_GROWSDOWN` at a fixed far address | The free pages below it are a mapping to the kernel |
| ZGC in OpenJDK 17 | It hints, and rejects any other address. Taking the hint would only run it with a local heap, as in 25 |
| Clang's thread sanitizer | Our constructor runs before its own |
| `qemu-user` | It passes `LD_PRELOAD` on to its guest |
