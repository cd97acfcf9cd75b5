"""Runs a test in a throwaway machine, for what needs another kernel, swap, cgroups of version 2 or a stuck process.

    @pytest.mark.guest("6.18")
    @pytest.mark.guest("6.12", modules=["nfsd"], cores=2, mib=2048, qemu=["-numa", ...])

QEMU emulates the machine, with the latest of Debian 13's kernels of that series. It has no network, and an empty
disk of 1 GiB as /dev/vda. It sees this machine's files, and its changes to them end with it. pytest runs the test
there, with its fixtures, and the reports are passed on. Expect everything to be twenty times as slow.
"""

import fcntl
import json
import os
import re
import shlex
import shutil
import sys
import tempfile
from pathlib import Path

import pytest
from _pytest.skipping import evaluate_skip_marks

from local_cluster import BUILD, CACHE, execute

KERNELS = Path(os.environ.get("FARFENCE_KERNELS", CACHE / "kernels"))
REPORTS = os.environ.get("FARFENCE_GUEST_REPORTS")  # Set only in the guest.
# Under Debian 12's QEMU, one core can meet the breakpoint with which another is patching the kernel's code.
EMULATORS_FAULT = "Oops: int3"
BOOT_MODULES = ["virtio_pci", "virtio_blk", "9pnet_virtio", "9p", "overlay"]
INIT = """#!/busybox sh
/busybox --install -s /
export PATH=/
for module in /*.ko; do insmod $module; done
mkdir /outside /changes /new
mount -t 9p -o ro,trans=virtio,version=9p2000.L,cache=loose,msize=512000 outside /outside
mount -t tmpfs changes /changes
mkdir -m 755 /changes/files /changes/work
mount -t overlay -o lowerdir=/outside,upperdir=/changes/files,workdir=/changes/work root /new
exec switch_root /new /bin/sh -c {script}
"""
START = """export PATH=/usr/sbin:/usr/bin LANG=C.UTF-8 FARFENCE_GUEST_REPORTS=/dev/ttyS1 FARFENCE_BUILD={build}
mount -t proc proc /proc; mount -t sysfs sys /sys; mount -t cgroup2 cgroup /sys/fs/cgroup; mount -t devtmpfs dev /dev
mkdir /dev/shm; mount -t tmpfs shm /dev/shm; mount -t tmpfs -o mode=755 run /run; ln -s /proc/self/fd /dev/fd
ip link set lo up
for module in {modules}; do
  modprobe --dirname {kernel} $module || {{ dmesg | tail; busybox poweroff -f -n; }}
done
cd {folder} && {command}
busybox poweroff -f -n
"""


def _apt(program, *words, **how):
    """Sees Debian 13 and its backports, at this machine's mirror."""
    options = {"Dir::Etc::SourceList": KERNELS / "sources.list", "Dir::Etc::SourceParts": "-",
               "Dir::State::Lists": KERNELS / "lists", "Dir::Cache": KERNELS, "APT::Sandbox::User": "root"}
    return execute([program, *[f"-o{name}={value}" for name, value in options.items()], *words], **how).stdout


def _package_of(series):
    sources = execute(["apt-get", "indextargets", "--no-release-info", "--format", "$(REPO_URI)"]).stdout.split()
    mirror = next(source for source in sources if source.rstrip("/").endswith("/debian"))
    (KERNELS / "lists" / "partial").mkdir(parents=True, exist_ok=True)
    (KERNELS / "sources.list").write_text("".join(
        f"deb [signed-by=/usr/share/keyrings/debian-archive-keyring.gpg] {mirror} {suite} main\n"
        for suite in ("trixie", "trixie-backports")))
    _apt("apt-get", "update")
    names = re.findall(rf"(?m)^linux-image-{re.escape(series)}\.(\d+)\+deb13-amd64$",
                       _apt("apt-cache", "pkgnames", "linux-image-"))
    if not names:
        pytest.skip(f"Debian no longer offers Linux {series}")
    return f"{series}.{max(map(int, names))}+deb13-amd64"


def _unpack(release, place):
    _apt("apt-get", "download", f"linux-image-{release}", cwd=place)
    [package] = place.glob("*.deb")
    execute(["dpkg-deb", "--extract", package, place])
    package.unlink()
    (place / "lib").symlink_to("usr/lib")
    execute(["depmod", "--basedir", place, release])


def kernel_of(series):
    """The folder that holds its `boot` and `lib`."""
    KERNELS.mkdir(parents=True, exist_ok=True)
    with open(KERNELS / "lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not (KERNELS / series).exists():
            unfinished = Path(tempfile.mkdtemp(dir=KERNELS))
            _unpack(_package_of(series), unfinished)
            unfinished.rename(KERNELS / series)
    return KERNELS / series


def make_initrd(files, kernel, modules, init):
    """Adds busybox, those modules and that script to the folder, and packs it."""
    [release] = os.listdir(kernel / "lib" / "modules")
    files.mkdir(exist_ok=True)
    shutil.copy(shutil.which("busybox"), files)
    loads = execute(["modprobe", "--dirname", kernel, "--set-version", release, "--show-depends", "--all",
                     *modules]).stdout
    for number, module in enumerate(dict.fromkeys(re.findall(r"(?m)^insmod (\S+)", loads))):
        shutil.copy(module, files / f"{number:02}.ko")
    (files / "init").write_text(init)
    (files / "init").chmod(0o755)
    execute(["sh", "-c", "find . | busybox cpio -o -H newc > ../initrd"], cwd=files)
    return files.parent / "initrd"


def _boot(work, kernel, script, options):
    execute(["truncate", "--size=1G", work / "disk"])
    initrd = make_initrd(work / "files", kernel, BOOT_MODULES, INIT.format(script=shlex.quote(script)))
    console = execute(
        ["qemu-system-x86_64", "-accel", "tcg", "-cpu", "max", "-nodefaults", "-display", "none", "-no-reboot",
         "-serial", "stdio", "-serial", f"file:{work}/reports",
         "-virtfs", "local,path=/,mount_tag=outside,security_model=none,readonly=on,multidevs=remap",
         "-drive", f"file={work}/disk,format=raw,if=virtio,cache=unsafe", *options,
         "-kernel", next(kernel.glob("boot/vmlinuz-*")), "-initrd", initrd,
         "-append", "console=ttyS0 quiet panic=-1 oops=panic mitigations=off"], input="", timeout=None).stdout
    return console, [json.loads(line) for line in (work / "reports").read_text().split("\n")[:-1]]


def run_in_guest(command, folder, series, modules=(), cores=3, mib=2048, qemu=()):
    """Returns the console's text, and the lines of JSON that the command wrote to the port REPORTS."""
    kernel = kernel_of(series)
    script = START.format(modules=" ".join(modules), kernel=shlex.quote(str(kernel)), build=shlex.quote(str(BUILD)),
                          folder=shlex.quote(str(folder)), command=shlex.join(command))
    for _ in range(3):
        with tempfile.TemporaryDirectory(prefix="farfence-guest-") as work:
            console, reports = _boot(Path(work), kernel, script, ["-smp", cores, "-m", mib, *qemu])
        if EMULATORS_FAULT not in console:
            break
    return console, reports


def _reports_from_guest(item, *series, **machine):
    command = [sys.executable, "-m", "pytest", "--quiet", "--tb=short", "-p", "no:xdist", item.nodeid]
    console, reports = run_in_guest(command, item.config.rootpath, *series, **machine)
    assert reports and reports[-1]["when"] == "teardown", f"the guest did not finish the test:\n{console}"
    return [item.config.hook.pytest_report_from_serializable(config=item.config, data=report) for report in reports]


class Relay:
    """In the guest."""

    def __init__(self, config):
        self._config = config

    def pytest_runtest_logreport(self, report):
        data = self._config.hook.pytest_report_to_serializable(config=self._config, report=report)
        with open(os.open(REPORTS, os.O_WRONLY | os.O_NOCTTY), "w") as port:
            print(json.dumps(data), file=port)


def pytest_configure(config):
    config.addinivalue_line("markers", "guest(series, modules, cores, mib, qemu): runs in a machine of its own")
    if REPORTS:
        config.pluginmanager.register(Relay(config))


@pytest.hookimpl(tryfirst=True)
def pytest_runtest_protocol(item, nextitem):
    mark = item.get_closest_marker("guest")
    if not mark or REPORTS or evaluate_skip_marks(item):
        return None
    item.ihook.pytest_runtest_logstart(nodeid=item.nodeid, location=item.location)
    visit = pytest.CallInfo.from_call(lambda: _reports_from_guest(item, *mark.args, **mark.kwargs), "call",
                                      reraise=KeyboardInterrupt)
    for report in [pytest.TestReport.from_item_and_call(item, visit)] if visit.excinfo else visit.result:
        report.location = item.location
        if isinstance(report.longrepr, list):  # That of a skip.
            report.longrepr = tuple(report.longrepr)
        item.ihook.pytest_runtest_logreport(report=report)
    item.session._setupstate.teardown_exact(nextitem)  # Earlier tests' fixtures were kept for this one.
    item.ihook.pytest_runtest_logfinish(nodeid=item.nodeid, location=item.location)
    return True
