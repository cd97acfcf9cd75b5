"""Neither a user nor a name server keeps the host daemon from starting, and a start that fails harms nobody."""

import os
import shutil
import signal
import socket
import stat
import sys
import time

import pytest

from fleets import holds_within
from local_cluster import execute, wait_until
from runs import ask, next_line, reserved_mib, restart_host, shell, start_host, tell
from users import NOBODY, as_nobody

# Attaches with the arena at that address. Each line then names a descriptor to take its channel's place.
CLIENT = """
import fcntl, os, socket, struct, sys
door = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
door.connect(sys.argv[1])
VERSION, ATTACH, FEATURES, NEW_USERFAULTFD, PIDFD_THREAD = 8, 2, 1, 0xAA00, os.O_EXCL
door.send(struct.pack("II16s256sQ736x", VERSION, ATTACH, os.urandom(16), b"odd", FEATURES))
device, channel, doorbell = socket.recv_fds(door, 512, 3)[1]
faults = fcntl.ioctl(device, NEW_USERFAULTFD, os.O_NONBLOCK)
socket.send_fds(door, [struct.pack("Qiii492x", int(sys.argv[2]), faults, channel, doorbell)],
                [faults, os.pidfd_open(os.getpid(), PIDFD_THREAD)])
print(door.recv(512)[4:256].strip(bytes(1)).decode() or "attached")

def sealed():
    file = os.memfd_create("sealed", os.MFD_ALLOW_SEALING)
    os.ftruncate(file, os.fstat(channel).st_size)
    fcntl.fcntl(file, fcntl.F_ADD_SEALS, fcntl.fcntl(channel, fcntl.F_GET_SEALS) | fcntl.F_SEAL_WRITE)
    return file

def read_only():
    return os.open(f"/proc/self/fd/{channel}", os.O_RDONLY)

for line in sys.stdin:
    os.dup2(globals()[line.strip()](), channel)
    print("replaced")
"""
BINDER = """
import socket, sys
port = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
port.bind((sys.argv[1], int(sys.argv[2])))
input("bound\\n")
"""
# Forks until it is told to stop, and then prints how many children were killed.
FORKER = """
import os, select, sys
print("ready")
killed = 0
while not select.select([sys.stdin], [], [], 0)[0]:
    killed += os.waitpid(os.fork() or os._exit(0), 0)[1] != 0
print(killed)
"""


def python(script, *words):
    return [sys.executable, "-u", "-c", script, *words]


def forkers(rig):
    started = [rig.start(python(FORKER), attach="at-once") for _ in range(8)]
    assert [next_line(forker) for forker in started] == ["ready"] * 8
    return started


@pytest.mark.parametrize("folder", ["host0.identity", "host0.state"])
def test_a_users_lock_on_a_folder_keeps_no_daemon_out(rig, folder):
    rig.recorder().do("work")
    [path] = [place / folder for place in (rig.dir, rig.memory) if (place / folder).exists()]
    path.chmod(0o755)
    rig.kill("host0")
    assert next_line(rig.spawn(["flock", path, "sh", "-c", "echo locked; read line"], **NOBODY)) == "locked"
    assert start_host(rig) is None
    second = execute(rig.command_of("host0"), check=False)
    assert second.returncode == 1 and "another host daemon is using" in second.stderr
    rig.verify()


@pytest.mark.parametrize("owner, mode", [(NOBODY["user"], 0o700), (0, 0o777 | stat.S_ISVTX)], ids=["a user's", "open"])
@pytest.mark.parametrize("option", ["state_dir", "identity_dir"])
def test_a_folder_that_users_can_change_is_refused(rig, option, owner, mode):
    rig.kill("host0")
    folder = rig.memory / "made-before"
    folder.mkdir()
    folder.chmod(mode)
    os.chown(folder, owner, 0)
    words = rig.command_of("host0", **{"state_dir": rig.memory / "new", option: folder})
    for command in words, [*words, "--check-config"]:
        assert f"other users can change {folder}" in execute(command, check=False, timeout=20).stderr
    assert os.listdir(folder) == []


@pytest.mark.parametrize("owner, mode", [(NOBODY["user"], 0o755), (0, 0o777)], ids=["a user's", "open"])
def test_so_is_a_state_that_users_could_rename(rig, owner, mode):
    rig.kill("host0")
    above = rig.memory / "made-before"
    above.mkdir()
    above.chmod(mode)
    os.chown(above, owner, 0)
    words = rig.command_of("host0", state_dir=above / "farfence" / "state")
    for command in [*words, "--check-config"], words:
        assert f"other users can rename what is in {above}" in execute(command, check=False, timeout=20).stderr
    assert os.listdir(above) == []


def test_so_is_a_state_that_is_reached_through_a_users_link(rig):
    rig.kill("host0")
    for name in "real", "users":
        (rig.memory / name).mkdir()
    os.chown(rig.memory / "users", NOBODY["user"], 0)
    (rig.memory / "users" / "scratch").symlink_to("../real")
    (rig.memory / "fast").symlink_to("users/scratch")
    words = rig.command_of("host0", state_dir=rig.memory / "fast" / "state")
    refusal = execute([*words, "--check-config"], check=False, timeout=20).stderr
    assert f"other users can rename what is in {rig.memory / 'users'}" in refusal


def restart_without_users(rig):
    """The daemon then finds only those that are written to the rig's `passwd`."""
    (rig.dir / "passwd").touch()
    (rig.dir / "nsswitch.conf").write_text("passwd: files\n")
    rig.wrap("host0", ["unshare", "--mount", "sh", "-ec",
                       'for file in passwd nsswitch.conf; do mount --bind "$0/$file" /etc/$file; done; exec "$@"',
                       rig.dir])
    restart_host(rig)


@pytest.mark.at_once
def test_programs_are_taken_over_though_a_reservations_user_cannot_be_found(make_rig):
    rig = make_rig(reservations="graph=16M@nobody")
    service = shell(rig, "graph", nobody=True)
    rig.cli("set-host", "host0", "--reserve=unused=4M@nobody")
    restart_without_users(rig)
    assert "there is no user 'nobody'" in rig.logs()["host0"]
    assert reserved_mib(rig, service) == 16
    assert ask(service, "/bin/echo served") == "served"

    shutil.copyfile("/etc/passwd", rig.dir / "passwd")
    wait_until(lambda: "its own user again" in rig.logs()["host0"])
    assert reserved_mib(rig, shell(rig, "unused", nobody=True)) == 4


@pytest.mark.known_bug("returned-user-stays-locked-out", shows="it is still refused")
def test_a_user_who_returns_is_let_in_though_another_stays_missing(make_rig):
    rig = make_rig(reservations="graph=4M@nobody")
    shell(rig, "bystander")
    rig.cli("set-host", "host0", "--reserve=unused=4M@daemon")
    restart_without_users(rig)
    (rig.dir / "passwd").write_text(f"nobody:x:{NOBODY['user']}:0::/:/bin/false\n")
    start = [*as_nobody(rig, name="graph"), "true"]
    assert holds_within(3, lambda: execute(start, check=False, **NOBODY).returncode == 0), "it is still refused"


def test_a_donor_makes_no_such_folder_whatever_its_umask(rig):
    folder = rig.dir / "shared"
    rig.wrap("donor0", ["sh", "-c", 'umask 0; exec "$0" "$@"'])
    rig.configure("donor0", identity_dir=folder)
    rig.restart("donor0")
    wait_until(lambda: list(folder.glob("*")))
    assert stat.S_IMODE(folder.stat().st_mode) == 0o755


@pytest.mark.parametrize("umask", ["0", "027"])
def test_users_can_reach_the_socket_but_not_replace_it_whatever_the_umask(rig, umask):
    folder = rig.memory / "run/farfence"
    rig.wrap("host0", ["sh", "-c", f'umask {umask}; exec "$0" "$@"'])
    restart_host(rig, socket=folder / "host.sock")
    assert [stat.S_IMODE(made.stat().st_mode) for made in (folder, folder.parent)] == [0o755, 0o755]


@pytest.mark.parametrize("programs_wait", [True, False])
def test_a_user_who_takes_the_operators_port_stops_no_paging(rig, programs_wait):
    if programs_wait:
        rig.recorder().do("work")
    rig.kill("host0")
    user = rig.spawn(python(BINDER, *rig.address("host0").split(":")), **NOBODY)
    assert next_line(user) == "bound"
    assert start_host(rig) is None
    rig.recorder("newcomer").do("work")
    rig.await_progress()
    assert "until that port is free" in rig.logs()["host0"]
    tell(user, "")
    rig.await_health()
    rig.verify()


def test_a_port_that_root_has_taken_is_an_error_only_if_no_program_waits(rig):
    program = shell(rig, "waiting", attach="at-once")
    rig.kill("host0")
    assert next_line(rig.spawn(python(BINDER, *rig.address("host0").split(":")))) == "bound"
    assert start_host(rig) is None
    tell(program, "exit")
    wait_until(lambda: not list(rig.memory.glob("host0.state/run-*")))
    rig.kill("host0")
    assert start_host(rig) == 1 and "Address already in use" in rig.logs()["host0"].splitlines()[-1]


@pytest.mark.parametrize("address", [2**64 - 4096, 2**47 - 4096])
def test_an_arena_beyond_the_address_space_is_refused(rig, address):
    client = rig.spawn(python(CLIENT, rig.socket(), address), **NOBODY)
    assert next_line(client) == "the arena lies beyond the address space"
    restart_host(rig)


@pytest.mark.parametrize("stand_in", ["sealed", "read_only"])
def test_a_channel_that_cannot_be_mapped_costs_only_its_process(rig, stand_in):
    rig.recorder().do("work")
    client = rig.spawn(python(CLIENT, rig.socket(), 2**45), **NOBODY)
    assert next_line(client) == "attached" and ask(client, stand_in) == "replaced"
    restart_host(rig)
    assert client.wait(20) == -9
    rig.verify()


def test_silent_name_servers_hold_up_no_restart(rig):
    rig.recorder().do("work")
    (rig.dir / "resolv.conf").write_text("nameserver 127.0.0.53\noptions timeout:30 attempts:5\n")
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as silent:
        silent.bind(("127.0.0.53", 53))
        for node in "host0", "donor0":
            rig.wrap(node, ["unshare", "--mount", "sh", "-ec", 'mount --bind "$0" /etc/resolv.conf; exec "$@"',
                            rig.dir / "resolv.conf"])
            rig.configure(node, seeds=["one.test:7400", "two.test:7400"])
        rig.restart("host0", "donor0")
        rig.await_health()
    rig.verify()


def test_a_long_pause_of_the_daemon_kills_no_child(rig):
    started = forkers(rig)
    wait_until(lambda: rig.report_of("host0")["ended"], what="the first children to end")
    rig.pause("host0")
    time.sleep(11)
    rig.resume("host0")
    assert [ask(forker, "") for forker in started] == ["0"] * 8


def test_starts_beside_a_taken_port_kill_no_child(rig):
    started = forkers(rig)
    rig.kill("host0")
    assert next_line(rig.spawn(python(BINDER, *rig.address("host0").split(":")))) == "bound"
    assert any(start_host(rig) is None for _ in range(60))
    assert [ask(forker, "") for forker in started] == ["0"] * 8


def test_a_state_can_be_moved_back_after_a_start_that_failed(rig):
    def move(source, destination):
        execute(["cp", "--archive", "--sparse=always", source, destination])
        shutil.rmtree(source)

    rig.recorder()
    state, elsewhere = rig.memory / "host0.state", rig.memory / "elsewhere"
    rig.kill("host0", signal_number=signal.SIGTERM)
    move(state, elsewhere)
    with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as taken:
        rig.socket().unlink()
        taken.bind(str(rig.socket()))
        taken.listen()
        assert start_host(rig, state_dir=elsewhere) == 1 and "is serving" in rig.logs()["host0"]
    move(elsewhere, state)
    assert start_host(rig, state_dir=state) is None, rig.logs()["host0"].splitlines()[-1]
    rig.verify()


def test_the_socket_changes_only_once_its_programs_have_ended(rig):
    program, other = shell(rig, "waiting"), rig.socket().with_name("other.sock")
    check = [*rig.command_of("host0", socket=other), "--check-config"]
    assert "keep that socket" in execute(check, check=False).stderr
    rig.kill("host0")
    assert start_host(rig, socket=other) == 1
    assert start_host(rig, socket=rig.socket()) is None
    tell(program, "exit")
    wait_until(lambda: execute(check, check=False).returncode == 0)
    restart_host(rig, socket=other)
