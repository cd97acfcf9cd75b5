# Each handler of the program's runs through a stand-in

A run keeps `SIGSYS` unblocked, and a variable says whether the program thinks it blocked. But the kernel changes the mask by itself around a handler, and the
variable did not follow. Three bugs came of that: [sigsys-stays-blocked.md](bugs/sigsys-stays-blocked.md), [phantom-sigsys.md](bugs/phantom-sigsys.md) and [inline-call-blocked.md](bugs/inline-call-blocked.md).

Now the kernel is given a stand-in for each handler that is set through libc. It turns a real block into a seeming one, calls the handler, and puts the variable back.

| Choice | Instead of | Why |
|---|---|---|
| Stand-ins | Only taking `SIGSYS` out of each `sa_mask` | The program's own `SIGSYS` would then interrupt a handler that blocks it. Nor would that mend a handler that blocks everything and returns |
| One for each handler, for good | A table by signal | A table and the kernel's action cannot change in one step, so a new handler could run under the old flags. A child of `vfork` shares the table and not the actions |

**Cost.** Up to two system calls for a signal that may have come with `SIGSYS` really blocked ([new-calls-hit-seccomp-filters.md](bugs/new-calls-hit-seccomp-filters.md)). With one, `raise` and an empty handler took 3.5-3.9 µs against 3.3-3.6. A backtrace from a handler has one more frame, and an inline `sigaction` reads the
stand-in's address, which may be called or set again, and a mask without `SIGSYS`. After 128 different handlers, new ones run as before.
