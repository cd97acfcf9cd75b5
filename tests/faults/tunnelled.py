"""A fleet whose packets pass through clients/tunnel.cpp, and whose nodes are told nothing of their links."""

import os
import random
from pathlib import Path

from local_cluster import execute
from record import CLIENTS, await_ok
from rig import Rig


class TunnelledRig(Rig):
    def up(self, donor_mbit, host_mbit=1000, queue_kib=4096, delay_us=300, pause_us=0, link=None, mtu=9000,
           **options):
        """Each link pauses now and then, for up to `pause_us`."""
        self._path = {"queue_kib": queue_kib, "delay_us": delay_us, "pause_us": pause_us, "stray_percent": 0,
                      "packet_us": 0}
        self._mbit = {"donor": donor_mbit, "host": host_mbit}
        self._ceiling, self._linked = link, set()
        execute("ip tuntap add tunnel mode tun".split())
        self.tunnel = self.spawn(self.tunnel_command("tunnel", random.getrandbits(32)))
        os.setpriority(os.PRIO_PROCESS, self.tunnel.pid, -20)
        for setting in "accept_local", "route_localnet":  # Of that device, in this namespace.
            Path("/proc/sys/net/ipv4/conf/tunnel", setting).write_text("1")
        for command in (f"link set tunnel up mtu {mtu} txqueuelen 10000", "route add default dev tunnel table 7",
                        "rule add pref 10 iif lo from 127.0.0.1 lookup local",
                        "rule add pref 11 iif lo from 127.0.0.0/22 to 127.0.1.0/24 lookup 7",
                        "rule add pref 12 iif lo from 127.0.0.0/22 to 127.0.2.0/24 lookup 7",
                        "rule add pref 20 lookup local", "rule delete pref 0"):
            execute(["ip", *command.split()])
        super().up(link=None, latency=None, **options)

    def tunnel_command(self, device, seed):
        return [CLIENTS / "tunnel", device, seed]

    def start_node(self, name, empty=False):
        if name not in self._linked:
            execute(f"ip rule add pref 1 from {self.ip(name)} to {self.ip(name)} lookup local".split())
            self._linked.add(name)
        self.shape(name)
        self.configure(name, link=self._ceiling)
        super().start_node(name, empty)

    def shape(self, name, mbit=None, **path):
        """With no more than a name, its link is as it was at first."""
        terms = (self._path | path).values()
        print(self.ip(name), mbit or self._mbit[name.rstrip("0123456789")], *terms, file=self.tunnel.stdin, flush=True)
        await_ok(self.tunnel, "the tunnel to obey")
