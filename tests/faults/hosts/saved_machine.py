"""A host in a virtual machine whose memory can be saved and run again. It pages letters.cpp to the rig's donors."""

import json
import re
import shutil
import socket
from pathlib import Path

import guest_machine
from local_cluster import BUILD, FARFENCE, execute, wait_until
from record import CLIENTS

PATIENCE = 200
INIT = """#!/busybox sh
/busybox --install -s /
export PATH=/
mkdir -p /proc /sys /dev /run
mount -t proc proc /proc; mount -t sysfs sys /sys; mount -t devtmpfs dev /dev; mount -t tmpfs -o mode=755 run /run
mount -t cgroup2 cgroup /sys/fs/cgroup
for module in /*.ko; do insmod $module; done
ip link set lo up; ip link set eth0 up mtu 9000; ip address add 10.0.0.2/24 dev eth0
(while :; do
  /bin/farfence host --config /dev/null --key-file /key --name host0 --listen 10.0.0.2:7400 --cache 32M \\
    --polling-cores 0 --link 1Gbit {seeds} &
  echo $! > /run/daemon; wait $!
  echo "the daemon has ended"; sleep 1
done) &
until [ -S /run/farfence/host.sock ]; do sleep 0.1; done
while read -r line; do
  if [ "$line" = "kill the daemon" ]; then kill -KILL $(cat /run/daemon); else echo "$line"; fi
done | (/bin/farfence run --attach at-once --limit 1M -- /bin/letters; echo "answer: status $?")
sleep 1000
"""


def make_network(donors):
    """Returns an address for each donor."""
    ips = [f"10.0.0.{11 + index}" for index in range(donors)]
    execute(["ip", "-batch", "-"], input="tuntap add guest mode tap\nlink set guest up mtu 9000\n"
            + "".join(f"address add {ip}/24 dev guest\n" for ip in ips))
    return ips


def _install(program, files, folder):
    (files / folder).mkdir(exist_ok=True)
    execute(["strip", "--strip-debug", "-o", files / folder / program.name, program])
    for library in re.findall(r"(/\S+) \(0x", execute(["ldd", program]).stdout):
        place = files / Path(library).relative_to("/")
        place.parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(library, place)


class SavedMachine:
    def __init__(self, rig):
        self._rig, self._kernel = rig, guest_machine.kernel_of("6.12")
        files = rig.dir / "files"
        files.mkdir()
        _install(FARFENCE, files, "bin")
        _install(CLIENTS / "letters", files, "bin")
        _install(BUILD / "lib" / "libfarfence-preload.so", files, "lib")
        shutil.copy(rig.dir / "key", files)
        init = INIT.format(seeds=" ".join(f"--seeds {rig.address(donor)}" for donor in rig.donors))
        self._initrd = guest_machine.make_initrd(files, self._kernel, ["virtio_pci", "virtio_net"], init)
        self._start()
        assert self._await(r"answer: (.*)\n") == "ready"

    def _start(self, *words):
        self._console, self._read_up_to = self._rig.dir / "guest.log", 0
        ours, theirs = socket.socketpair()
        with ours, theirs, open(self._console, "w") as console:
            self._qemu = self._rig.spawn(
                ["qemu-system-x86_64", "-accel", "tcg", "-cpu", "max", "-m", 512, "-nodefaults",
                 "-display", "none", "-no-reboot", "-serial", "stdio",
                 "-chardev", f"socket,id=monitor,fd={theirs.fileno()}", "-mon", "monitor,mode=control",
                 "-netdev", "tap,id=net,ifname=guest,script=no,downscript=no",
                 "-device", "virtio-net,netdev=net,romfile=,host_mtu=9000",
                 "-kernel", next(self._kernel.glob("boot/vmlinuz-*")), "-initrd", self._initrd,
                 "-append", "console=ttyS0 quiet panic=-1 mitigations=off", *words],
                stdout=console, stderr=console, pass_fds=[theirs.fileno()])
            self._monitor = ours.makefile("rw")
        self._order("qmp_capabilities")

    def _order(self, command, **arguments):
        print(json.dumps({"execute": command, "arguments": arguments}), file=self._monitor, flush=True)
        answer = next(answer for answer in map(json.loads, self._monitor) if answer.keys() & {"return", "error"})
        assert "return" in answer, answer
        return answer["return"]

    def _await(self, pattern):
        found = wait_until(lambda: re.compile(pattern).search(self.console(), self._read_up_to), PATIENCE, pattern)
        self._read_up_to = found.end()
        return found[found.lastindex]

    def console(self):
        return self._console.read_text(errors="replace")

    def ask(self, command):
        """The program's answer, or else the news that its daemon has ended."""
        print(command, file=self._qemu.stdin, flush=True)
        return self.next_news()

    def next_news(self):
        return self._await(r"answer: (.*)\n|(the daemon has ended)")

    def save(self, name):
        """Leaves it stopped."""
        self._order("stop")
        self._order("migrate", uri=f"exec:cat > {self._rig.dir / name}")
        wait_until(lambda: self._order("query-status")["status"] == "postmigrate", PATIENCE)

    def run_on(self):
        self._order("cont")

    def switch_off(self):
        self._monitor.close()
        self._qemu.kill()
        self._qemu.wait()

    def go_back_to(self, name):
        self.switch_off()
        self._start("-incoming", f"exec:cat {self._rig.dir / name}")
        wait_until(lambda: self._order("query-status")["status"] != "inmigrate", PATIENCE)
        self.run_on()
