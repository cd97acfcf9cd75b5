"""Drives a real cluster through the `farfence` command. Needs no pytest, so that scripts can use it too."""

import collections
import contextlib
import json
import os
import shutil
import signal
import subprocess
import tempfile
import time
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
BUILD = Path(os.environ.get("FARFENCE_BUILD", ROOT / "build"))
# What outlives a checkout.
CACHE = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "farfence"
FARFENCE = BUILD / "bin" / "farfence"
# Set by `scripts/test starved`. Daemons then get so little processor time that waits must be longer.
STARVED = "FARFENCE_STARVED" in os.environ
IN_A_GUEST = "FARFENCE_GUEST_REPORTS" in os.environ  # Its processor is emulated.
SLOWNESS = 10 if STARVED else 4 if IN_A_GUEST else 1
MiB = 1 << 20
GiB = 1 << 30


def flags(**options):
    """cache="64M", no_fence=True, donor_size=["1G", "2G"] as command-line words."""
    words = []
    for name, value in options.items():
        flag = "--" + name.replace("_", "-")
        for item in value if isinstance(value, (list, tuple)) else [value]:
            if item is not None and item is not False:
                words += [flag] if item is True else [flag, str(item)]
    return words


def execute(argv, check=True, timeout=120, **popen):
    """Runs a command to its end, with its output captured as text."""
    result = subprocess.run([word if isinstance(word, bytes) else str(word) for word in argv],
                            capture_output=True, text=True, errors="replace", timeout=timeout, **popen)
    assert not check or result.returncode == 0, f"{argv} gave {result.returncode}:\n{result.stdout}{result.stderr}"
    return result


def farfence(*words, **how):
    return execute([FARFENCE, *words], **how)


def wait_until(condition, timeout=30, what=None):
    """Returns the first true value of condition()."""
    timeout *= SLOWNESS
    deadline = time.monotonic() + timeout
    while not (value := condition()):
        assert time.monotonic() < deadline, f"waited {timeout} s in vain for {what or condition}"
        time.sleep(0.05)
    return value


def waits_for_a_page(task):
    with contextlib.suppress(OSError):
        return "userfault" in Path(f"/proc/{task}/wchan").read_text()
    return False


def is_in_a_call(pid):
    """Such a thread blocks every signal that has a handler."""
    status = Path(f"/proc/{pid}/status").read_text()
    return "SigBlk:\tffff" in status and "State:\tR" not in status


def read_unless_gone(paths, read):
    for path in paths:
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            yield read(path)


def of_each_thread(pid, name):
    """The text of that file in /proc, by the thread's folder. Threads that end meanwhile are left out."""
    texts = {}
    for thread in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            texts[thread] = (thread / name).read_text()
    return texts


def evictors_of(pid):
    """The evictor, and then any assistant that is too new to have its own name."""
    return [thread for thread, name in of_each_thread(pid, "comm").items() if name == "farfence-evict\n"]


def counters_of(daemon):
    """How many threads it can nudge. Its other perf events send no signal."""
    def is_counter(descriptor):
        return "perf_event" in os.readlink(descriptor) and bool(
            int(Path(f"/proc/{daemon}/fdinfo/{descriptor.name}").read_text().split()[3], 8) & os.O_ASYNC)

    return sum(read_unless_gone(Path(f"/proc/{daemon}/fd").iterdir(), is_counter))


def process_state(pid):
    """The letter that ps shows, or None once every thread has ended."""
    try:
        state = Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")[2].split()[0].decode()
        return None if state == "Z" and len(os.listdir(f"/proc/{pid}/task")) == 1 else state
    except (FileNotFoundError, ProcessLookupError):
        return None


def children_of(pid):
    """Of its first thread, the oldest first."""
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        return [int(child) for child in Path(f"/proc/{pid}/task/{pid}/children").read_text().split()]
    return []


KEY_FILES = {"key", "admission.key", "donor.key", "operator.key", "operators"}


def make_keys(directory):
    """The cluster's, as `key`. An operator's, and one for all donors, are where commands and nodes look for them."""
    farfence("keygen", f"{directory}/key")
    if Path(directory, "admission.key").exists():  # 0.6.1 makes none.
        farfence("admit", f"{directory}/donor.key", "--config=/dev/null", f"--key-file={directory}/key")
    Path(directory, "operators").write_text(farfence("keygen", "--operator", f"{directory}/operator.key").stdout)


def has_answered(entry):
    """In status, a node that was too slow lacks most figures, and seems to have no partitions and no copies."""
    return entry.get("state", "down") != "down"


def in_a_test():
    return "PYTEST_CURRENT_TEST" in os.environ


class Cluster:
    """A context manager. Options are those of `farfence up`; nodes are named host0, donor0 and so on."""

    TESTS_UNBACKED = True  # Tests run many clusters at once, whose donors would not all fit.
    OWN_SESSIONS = True  # Otherwise spawn gives a process only a group of its own.

    def __init__(self, **options):
        self.dir = Path(tempfile.mkdtemp(prefix="farfence-test-"))
        self.dir.chmod(0o755)
        self._programs = []
        self._pids = {}
        self._takeovers = collections.Counter()  # That were asked for, by host.
        self.run_options = {}  # For every `farfence run`.
        if self.TESTS_UNBACKED and in_a_test():
            options.setdefault("unbacked", True)
        try:
            self.up(**options)
        except BaseException:
            self.close()
            raise

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        self.close()

    def close(self):
        for program in self._programs:
            # Once a program has been reaped, whoever has its number is a stranger, perhaps another test's daemon.
            if program.returncode is None or process_state(program.pid) is None:
                with contextlib.suppress(ProcessLookupError):
                    os.killpg(program.pid, signal.SIGKILL)
            with contextlib.suppress(BrokenPipeError):  # It had not read all that it was told.
                program.__exit__(None, None, None)
        self.cli("down", check=False)
        shutil.rmtree(self.dir, ignore_errors=True)

    def cli(self, command, *words, **how):
        """Runs `farfence COMMAND --dir DIR WORDS...`."""
        return farfence(command, "--dir", self.dir, *words, **how)

    def up(self, **options):
        """Starts the nodes that are not running, and any that the options add."""
        self.cli("up", *flags(**options))
        self._pids = {}

    # Programs. Their options are those of `farfence run`.

    def prefix(self, **options):
        return [str(FARFENCE), "run", "--dir", str(self.dir), *flags(**self.run_options | options), "--"]

    def run(self, argv, check=True, timeout=120, env=None, input=None, **options):
        return execute(self.prefix(**options) + list(argv), check=check, timeout=timeout, env=env, input=input)

    def start(self, argv, env=None, **options):
        """Starts a program under `farfence run`, as spawn does."""
        return self.spawn(self.prefix(**options) + list(argv), env=env)

    def spawn(self, argv, own_session=False, **popen):
        """Starts a process with pipes for stdin and stdout. It is killed, with its children, at the end."""
        popen = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True, **popen}
        apart = {"start_new_session": True} if own_session or self.OWN_SESSIONS else {"process_group": 0}
        self._programs.append(subprocess.Popen([str(word) for word in argv], **apart, **popen))
        return self._programs[-1]

    def socket(self, host=0):
        return self.dir / "run" / f"host{host}.sock"

    def env(self, host=0):
        """The environment in which a program linked to libfarfence attaches to this cluster."""
        return {**os.environ, "FARFENCE_SOCKET": str(self.socket(host))}

    # Observing.

    def status(self):
        status = json.loads(self.cli("status", "--json").stdout)
        self._pids = {node["name"]: node["pid"] for node in status["hosts"] + status["donors"]}
        return status

    def entry(self, status, name):
        return next(node for node in status["hosts"] + status["donors"] if node["name"] == name)

    def node(self, name):
        """Its part of one status, whether or not it has answered."""
        return self.entry(self.status(), name)

    def report_of(self, name):
        """Its part of the first status that it answers."""
        return self.entry(self.wait_for(lambda status: has_answered(self.entry(status, name))), name)

    def partitions(self, name=None):
        """From the first status that a host answers."""
        hosts = self.wait_for(lambda status: any(map(has_answered, status["hosts"])))["hosts"]
        return [partition for host in hosts for partition in host["partitions"] if name in (None, partition["name"])]

    def wait_for(self, condition, timeout=30):
        """Returns the first status for which condition(status) holds."""
        return wait_until(lambda: condition(status := self.status()) and status, timeout, what=condition)

    def logs(self):
        return {log.stem: log.read_text(errors="replace") for log in sorted(self.dir.glob("*.log"))}

    # Faults.

    def pid(self, name):
        if not self._pids.get(name):
            self.status()
        assert self._pids[name], f"{name} is not running"
        return self._pids[name]

    def supervisor(self, name):
        """The process that was started as the node. For a donor, that is the daemon itself."""
        return os.getsid(self.pid(name))

    def kill(self, name, signal_number=signal.SIGKILL):
        """It stays dead, as a paused node stays paused."""
        pid = self.supervisor(name)
        family = [pid, self.pid(name)]
        if name.startswith("host") and signal_number == signal.SIGKILL:
            os.killpg(pid, signal_number)
        else:
            os.kill(pid, signal_number)
        wait_until(lambda: not any(map(process_state, family)), what=f"{name} to end")
        del self._pids[name]

    def pause(self, name):
        self._signal_whole(name, signal.SIGSTOP)
        pid = self.pid(name)
        wait_until(lambda: process_state(pid) == "T", what=f"{name} to stop")

    def resume(self, name):
        self._signal_whole(name, signal.SIGCONT)

    def _signal_whole(self, name, signal_number):
        pid = self.supervisor(name)
        send = os.killpg if name.startswith("host") else os.kill
        send(pid, signal_number)

    def replace_daemon(self, host, signal_number=signal.SIGKILL):
        """Sends the daemon alone that signal, or its supervisor SIGUSR2. Returns when the daemon has ended."""
        supervisor = self.supervisor(host)
        wait_until(lambda: self.successor(host), what="a successor")
        daemon = children_of(supervisor)[0]
        self.expect_takeover(host)
        os.kill(supervisor if signal_number == signal.SIGUSR2 else daemon, signal_number)
        wait_until(lambda: daemon not in children_of(supervisor), what="the daemon to end")
        self._pids[host] = children_of(supervisor)[0]

    def successor(self, host):
        """Its pid, if it is ready."""
        names = read_unless_gone(children_of(self.supervisor(host)),
                                 lambda pid: (pid, Path(f"/proc/{pid}/comm").read_text()))
        return next((pid for pid, name in names if name == "farfence-next\n"), None)

    def expect_takeover(self, host):
        self._takeovers[host] += 1

    def check_takeovers(self):
        """A successor would hide that a daemon has crashed or hung."""
        for name, log in self.logs().items():
            ends = [line for line in log.splitlines() if "and its successor takes over" in line]
            assert len(ends) <= self._takeovers[name], f"{name}: {ends}"

    def restart(self, name, empty=False):
        """Kills the node, then starts every node that is not running."""
        self.kill(name)
        self.up(empty=empty)
