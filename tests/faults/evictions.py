#!/usr/bin/python3
"""evictions.py PID FILE: adds a line to FILE after each eviction, with the bytes that the process then has resident.

It traces the process's evictor, and holds it at the last system call of each eviction while the kernel counts. No
page can be freed until the evictor reports, so the count owes nothing to what the program frees by itself.
It says "ok" once it has begun, and ends with the process.
"""

import contextlib
import ctypes
import os
import signal
import struct
import sys
from pathlib import Path

from record import resident_bytes

SYSCALL, SEIZE, INTERRUPT, LISTEN, GET_SYSCALL_INFO = 24, 0x4206, 0x4207, 0x4208, 0x420e
MARK_SYSCALL_STOPS, SYSCALL_STOP, EVENT_STOP = 1, signal.SIGTRAP | 0x80, 128
WAIT_FOR_THREADS = 0x40000000
IOCTL, MADVISE, PROCESS_MADVISE = 16, 28, 440
UFFDIO_MOVE, DONTNEED, DONTNEED_LOCKED = 0xc028aa05, 4, 24

ptrace = ctypes.CDLL(None).ptrace
ptrace.argtypes = [ctypes.c_long, ctypes.c_long, ctypes.c_void_p, ctypes.c_void_p]


def finished_calls(thread):
    """Gives the number and arguments of each system call as it returns. The thread waits meanwhile."""
    assert ptrace(SEIZE, thread, None, MARK_SYSCALL_STOPS) == 0 and ptrace(INTERRUPT, thread, None, None) == 0
    print("ok", flush=True)
    info, call = ctypes.create_string_buffer(88), None
    while os.WIFSTOPPED(status := os.waitpid(thread, WAIT_FOR_THREADS)[1]):
        request, passed_on = SYSCALL, 0
        if os.WSTOPSIG(status) == SYSCALL_STOP:
            ptrace(GET_SYSCALL_INFO, thread, len(info), info)
            if info.raw[0] == 1:
                call = struct.unpack_from("7Q", info, 24)
            elif call:
                yield call
        elif status >> 16 != EVENT_STOP:
            passed_on = os.WSTOPSIG(status)
        elif os.WSTOPSIG(status) != signal.SIGTRAP:
            request = LISTEN  # The whole process is stopped.
        ptrace(request, thread, None, passed_on)


def is_held(thread):
    """False once its process is ending, which lets it go."""
    return ptrace(GET_SYSCALL_INFO, thread, 0, None) >= 0


def main(pid, path):
    with contextlib.suppress(PermissionError):
        os.setpriority(os.PRIO_PROCESS, 0, -20)  # The evictor waits for this process at every system call.
    evictor = next(task for task in Path(f"/proc/{pid}/task").iterdir()  # Its assistants come and go after it.
                   if (task / "comm").read_text() == "farfence-evict\n")
    moved = False
    with open(path, "a", buffering=1) as counts:
        for number, _, request, advice, *_ in finished_calls(int(evictor.name)):
            moved |= number == IOCTL and request == UFFDIO_MOVE
            # Without a move before it, DONTNEED_LOCKED is a discard that the program asked for.
            if number == PROCESS_MADVISE or (number == MADVISE and advice in (DONTNEED, moved and DONTNEED_LOCKED)):
                left = resident_bytes(pid)
                if is_held(int(evictor.name)):
                    print(left, file=counts)
                moved = False


if __name__ == "__main__":
    main(*sys.argv[1:])
