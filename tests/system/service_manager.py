"""Stands in for systemd, as sd_notify(3) and sd_listen_fds(3) describe it.

Run as a program, it takes the descriptors that the manager at its first word holds, and becomes the other words.
"""

import fcntl
import os
import socket
import sys
import threading


class ServiceManager:
    def __init__(self, path):
        self._held, self.watchdog_reports = {}, 0
        self._socket = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
        self._socket.bind(str(path))
        self.prefix = [sys.executable, __file__, self._socket.getsockname()]
        self._thread = threading.Thread(target=self._serve)

    def __enter__(self):
        self._thread.start()
        return self

    def __exit__(self, *exception):
        self._socket.shutdown(socket.SHUT_RD)
        self._thread.join()
        self._socket.close()
        for descriptor in self._held.values():
            os.close(descriptor)

    def _serve(self):
        while True:
            message, descriptors, _, sender = socket.recv_fds(self._socket, 4096, 1)
            if not message:
                return
            fields = dict(line.split("=") for line in message.decode().splitlines())
            if "FDSTORE" in fields:
                [self._held[fields["FDNAME"]]] = descriptors
            elif "FDSTOREREMOVE" in fields:
                os.close(self._held.pop(fields["FDNAME"]))
            elif "WATCHDOG" in fields:
                self.watchdog_reports += 1
            elif "STARTING" in fields:
                rights = b"".join(descriptor.to_bytes(4, sys.byteorder) for descriptor in self._held.values())
                self._socket.sendmsg([":".join(self._held).encode()], [(socket.SOL_SOCKET, socket.SCM_RIGHTS, rights)],
                                     0, sender)


def become(manager, *command):
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as own:
        own.bind("")
        own.sendto(b"STARTING=1", manager)
        names, descriptors, _, _ = socket.recv_fds(own, 4096, 16)
    for number, descriptor in enumerate([fcntl.fcntl(one, fcntl.F_DUPFD_CLOEXEC, 100) for one in descriptors], 3):
        os.dup2(descriptor, number)
    os.closerange(3 + len(descriptors), 100)
    if descriptors:
        os.environ.update(LISTEN_PID=str(os.getpid()), LISTEN_FDS=str(len(descriptors)), LISTEN_FDNAMES=names.decode())
    os.environ.update(NOTIFY_SOCKET=manager, WATCHDOG_USEC="30000000")
    os.execvp(command[0], command)


if __name__ == "__main__":
    become(*sys.argv[1:])
