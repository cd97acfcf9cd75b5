# The filter is inert for static programs

## The problem

A run's filter outlives `exec`, and a trap kills a program that has no handler. So `exec` of a static program was refused. Python runs `ldconfig` with its errors sent
to `/dev/null`, and `ctypes.util.find_library("acl")` then gave `None` with no sign of why.

Only a dozen calls matter: those that name no far address, such as `fork`, `execve`, `io_uring_setup` and `sigaction` for `SIGSYS`. A static program never touches the window.
A filter sees a call's registers and its address, and nothing else, so the address is all that can tell two programs apart.

## Options

Only the last was built. The others were judged by reading.

| Option | Why not |
|---|---|
| A loader that sets a handler, and then maps the program | Go, musl and glibc all block signals around a fork, so it needs a second filter on `rt_sigprocmask`, and a seeming mask for each thread without thread-locals. `/proc/self/exe` names the loader unless the process may checkpoint, which is a wrong answer for `os.Executable` and for every program that starts itself again |
| The same loader with syscall user dispatch | Every call of the program costs a signal, and `/proc/self/exe` is still wrong from outside |
| Dispatch in paged programs, and no filter | Nothing would outlive `exec`, so even `sudo` would work. But it traps every call outside one range: all of Go's, and each `io_uring_enter` of liburing |
| Notify a supervisor, which lets a static program's calls through | It must outlive every descendant, and a thread's filters can have only one listener, which container runtimes use |
| `exec` from a thread that was made before the filter | That thread also lacks the program's own sandbox |
| Stop guarding those calls | An unseen ring or fork can give wrong bytes |
| **Guard them only at addresses where static programs are not** | Chosen |

## How the addresses are kept apart

- **A position-independent static program,** such as `ldconfig`, lies where libraries do. But under `ADDR_COMPAT_LAYOUT` Linux maps upwards from 42.7 TiB, where the usual layout
  puts nothing, even with an unlimited stack. So `exec` sets that flag, and the filter leaves 32 to 64 TiB alone. The flag is inherited, which covers the program's own children.
- **A paged descendant** would inherit it too, and would have to guard that range, after which it could have no static child. So the preload clears the flag and execs the same program
  again, before any constructor has run. If it cannot, it adds a filter for the range. So it does if the user chose the layout: ours comes with `SHORT_INODE`, which Linux ignores.
- **Other static programs** lie at 4 MiB, and so do Debian's Python, Node, GCC and most Go. A paged program with code below 512 MiB searches it for the bytes of `syscall`, and adds a filter
  for just those addresses, or for the whole range if there are over 200. Bytes are passed over if they lie inside another instruction, in a function whose bounds are recorded and that decodes to its end.
  That leaves Python and GCC with none, and so with no filter. Node keeps some. A probe tells whether an address is listed, so a program that starts itself again adds nothing, and `exec` refuses a static program that
  has a call at a listed address.

[An earlier design](sigsys.md) also guessed from addresses, and was [removed](library-contract.md). There a wrong guess gave a wrong answer. Here the rules on far addresses bind all code as before, a process
checks its own code before it runs, and a static program that is taken for a paged one is refused or dies of `SIGSYS`.

At first, code that a paged program mapped later in either range could make a ring, and a check by another model got an old byte back in two ways: from a library that was linked for a low address, and from a program that attached by the library below a static one that had cleared its environment.
Now code that is not guarded gets no ring at all, which replaced the search for a static parent's, and nothing attaches by itself under a run's filter. The price is that static children have no io_uring.

An unlimited stack would also move a program, and needs no `personality` call. But glibc then gives threads 2 MiB in place of 8. The container profile allows the call instead.

## Code that is mapped later

A library that was linked for a low address set a handler for `SIGSYS` inline. Its next inline discard went to that handler, and the old byte stayed.

| Option | Verdict |
|---|---|
| Guard each new mapping with a filter | It fails for root: the evictor has confined itself, so the threads' filters can no longer be synchronised. It also costs `no_new_privs`, and the static children |
| Trap the loader's `mmap` | The loader makes the same calls before there is a handler |
| Hook the loader's `r_brk` | It comes after the place is chosen, and debuggers put a breakpoint there |
| Refuse all such code | Compilers ask for `MAP_32BIT`, or for a place near the executable |
| **Keep it out of those ranges** | Chosen |

The low range shrank from 4 GiB to 512 MiB, so `MAP_32BIT` is always guarded. A hint in either range is moved up by the range's size, which keeps a low one within reach of the executable. The loader's `mmap` has a detour for that, like libc's.
Only a fixed address is left. It gets a filter for the whole range, or else is refused.

What remains is code that arrives by an inline call, `mremap` or `shmat`, and code that an executable writes into its own low image. Refusing the last would stop root's programs that patch themselves.
Such code could still take `SIGSYS` inline, and a second reader called that an open bug. No list of routes is complete, since a write to `/proc/self/mem` is one. So the filter now lets no unguarded code change that signal's action, however it got there.

The price falls on static children, which cannot catch `SIGSYS`. Go aborts if that `sigaction` fails, so the call does nothing and succeeds, unless it asks for the old action. That answer is untrue, but its worst effect is that a `SIGSYS` ends the program.
The other choice was an old byte with no sign. With this rule, the guard on late code only keeps inline forks and execs from there working, and could go if that is not worth its size.

## Cost

These figures are from before the bytes were decoded, and the loader had a detour. Medians of 60 starts from a paged Python, in ms. The ranges are of two rounds, run in turn at a load of about 30. In a third the load rose between the two builds.

| Program | 0.5.0 | Now |
|---|--:|--:|
| `true`, which is position-independent | 2.9-3.2 | 2.8-3.0 |
| `python3 -S` | 12.6-13.1 | 12.9-13.8 |
| `cc1plus` | 7.2-7.6 | 11.0-13.3 |
| `node -v` | 9.0-9.2 | 15.3-17.2 |
| `ldconfig -p` | Refused | 1.0-1.3 |

## After `seteuid`

The loader then ignores `LD_PRELOAD`, so the new program is treated like a static one. That is refused under `no_new_privs`, which the filter may have needed: Linux 6.12 then
gives the new program the real ids, and root's lowered child would be root again. 
A static child's own `seteuid` and `exec` meet the same rule unseen. 0.5.0 had no such child in a run, but had the same for every program that the library alone was in or had started. This was read in `security/commoncap.c`, and not run: our kernel keeps the ids.

The `seteuid` is [now refused](bugs/static-child-is-root-again.md). 0.6.0 let it pass, since it gives nobody an id or capability that they lack natively:

- The kernel sets the effective ids to the *real* ones, which the new program has natively too. Any process may do the same by `setuid(getuid())`, and `sh` does so as it starts.
- `no_new_privs` limits the capabilities to those held before the `exec`.
- A filter that forbids that call does not change this. Without `CAP_SYS_ADMIN` it needs `no_new_privs` natively too.

What differs is that a program which would not have asked runs with the real ids. A filter cannot see ids at `exec`, so the only step that it could refuse is `seteuid`. That would break programs that never exec, and leave root those that ignore the error.

## Set-uid programs that change nothing

The loader ignores `LD_PRELOAD` only if `exec` changes an id or gives a user other than root capabilities. So root's `su` and `mount` are paged like any program, and are no longer refused. Linux still takes the legacy
layout from them. Such a child of a static program therefore does not know to look for a ring that its parent has passed on.

## Scripts

All of this now applies only below a process that has attached. See [small-processes.md](small-processes.md).
