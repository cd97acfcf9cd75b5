"""A run's filter leaves a static child alone, and still guards all the code of a paged program."""

import errno
import os
import sys
from pathlib import Path

import pytest

from local_cluster import BUILD, Cluster, MiB, execute, wait_until
from machines import faking
from test_cases import QUOTA, assert_passed, list_cases, run_cases
from test_go import build

PROGRAMS = BUILD / "tests/programs"
PERSONALITY, GETXATTR, SECCOMP = 135, 191, 317
LOW, LEGACY = "0x10000000", "0x300000000000"  # Where code is not guarded from the start.
STARTER = Path(__file__).parent / "starter.c"
COMPILERS = {"glibc": ["gcc", "-static"], "glibc-pie": ["gcc", "-static-pie"], "musl": ["musl-gcc", "-static"]}

# Debian's Python is not position-independent, so its code has the addresses of a static program's.
LARGE_PARENT = [sys.executable, "-c", f"""import subprocess, sys
heap = bytes(range(256)) * {32 * MiB // 256}
subprocess.run(sys.argv[1:], check=True)
assert heap == bytes(range(256)) * {32 * MiB // 256}"""]
PARENTS = {"shell": ["sh", "-c", '"$@"; exit', "sh"], "large": LARGE_PARENT, "inline": [PROGRAMS / "inline_exec"],
           "unlimited stack": ["prlimit", "--stack=unlimited", "env"]}


@pytest.fixture(scope="module")
def cluster():
    with Cluster(cache="64M", donor_size="2G") as cluster:
        cluster.run_options["attach"] = "at-once"  # A small process has no filter to pass on.
        yield cluster


@pytest.fixture(scope="module")
def starters(tmp_path_factory):
    directory = tmp_path_factory.mktemp("starters")
    for name, compiler in COMPILERS.items():
        execute([*compiler, "-O1", STARTER, "-o", directory / name])
    return {name: directory / name for name in COMPILERS}


def assert_as_natively(cluster, command):
    far = cluster.run(command, limit="16M")
    assert (far.stdout, far.stderr) == (execute(command).stdout, "") and far.stdout


@pytest.mark.parametrize("parent", PARENTS)
@pytest.mark.parametrize("kind", COMPILERS)
def test_one_starts_children_of_its_own(cluster, starters, parent, kind):
    assert_as_natively(cluster, [*PARENTS[parent], starters[kind], starters["glibc-pie"], "/bin/echo", "ran"])


@pytest.mark.parametrize("parent", ["shell", "large"])
def test_so_does_one_in_go(cluster, parent, tmp_path):
    assert_as_natively(cluster, [*PARENTS[parent], build("plain.go", "exe", tmp_path, CGO_ENABLED="0"), "USR1"])


def test_python_finds_a_library_with_ldconfig(cluster):
    script = "import ctypes.util, os; os.environ['PATH'] = ''; print(ctypes.util.find_library('acl'))"
    assert cluster.run([sys.executable, "-c", script]).stdout == "libacl.so.1\n"


def test_its_dynamic_child_is_paged_and_may_have_static_children_again(cluster, starters, tmp_path):
    script = tmp_path / "named"
    script.write_text('#!/bin/sh -e\necho "$0" "$1"; cat /proc/$$/comm /proc/$$/personality; "$@"')
    script.chmod(0o755)
    assert_as_natively(cluster, ["env", starters["musl"], script, starters["glibc-pie"], "env", starters["glibc-pie"]])
    threads = cluster.run(["env", starters["musl"], "sh", "-c", "cat /proc/$$/task/*/comm; exit"]).stdout
    assert threads.count("farfence-evict") == 3


def static_program(directory, body):
    headers = "#include <errno.h>\n#include <signal.h>\n#include <unistd.h>\n"
    source = f"{headers}int main(int argc, char** argv) {{ {body} }}"
    execute(["gcc", "-static", "-D_GNU_SOURCE", "-xc", "-", "-o", directory / "static"], input=source)
    return directory / "static"


def test_its_child_with_a_cleared_environment_runs_too(cluster, starters, tmp_path):
    clearing = static_program(tmp_path, "execve(argv[1], argv + 1, argv + argc);")
    assert_as_natively(cluster, ["env", clearing, "/bin/sh", "-c", f"{starters['glibc-pie']} | /bin/cat"])


@pytest.mark.parametrize("call", ["425, 1, (char[120]){0}", "438, syscall(434, getpid(), 0), 1, 0"],
                         ids=["io_uring_setup", "pidfd_getfd"])
def test_code_that_is_not_guarded_gets_no_ring(cluster, tmp_path, call):
    """A paged child could inherit it, and a paged program can load such code. It would discard far pages unseen."""
    asking = static_program(tmp_path, f"return syscall({call}) < 0 ? errno : 0;")
    execute([asking])
    assert cluster.run(["env", asking], check=False).returncode == errno.ENOSYS


def test_code_that_is_not_guarded_cannot_take_the_traps(cluster, tmp_path):
    taking = static_program(tmp_path, "return signal(SIGSYS, SIG_IGN) == SIG_ERR ? errno : 0;")
    assert cluster.run(["env", taking], check=False).returncode == errno.EINVAL
    execute(["gcc", Path(__file__).with_name("late_code.c"), "-o", tmp_path / "late"])
    for address in LOW, LEGACY:
        assert cluster.run([tmp_path / "late", "moved", "0", address]).stdout == "result 0, byte 0, ring no\n"


def test_its_child_with_a_cleared_environment_is_not_paged_by_the_library_alone(cluster, tmp_path):
    clearing = static_program(tmp_path, "execve(argv[2], argv + 2, (char*[]){argv[1], 0});")
    squares = BUILD / "examples/squares"
    result = cluster.run(["env", clearing, f"FARFENCE_SOCKET={cluster.socket()}", squares], check=False)
    assert result.returncode == 1 and "keep the run's environment" in result.stderr


def test_one_is_refused_where_the_layout_may_not_change(cluster, starters):
    result = cluster.run([*faking(PERSONALITY, error=errno.EPERM), starters["glibc-pie"]], check=False)
    assert result.returncode == 126 and "`personality`" in result.stderr


def test_the_host_shows_a_refusal_that_the_parent_hides(cluster):
    script = """import contextlib, subprocess, sys
with contextlib.suppress(OSError):
    subprocess.run(sys.argv[1], stderr=subprocess.DEVNULL)"""
    assert cluster.run([sys.executable, "-c", script, PROGRAMS / "without_libc"], name="hider").stderr == ""
    [entry] = wait_until(lambda: [it for it in cluster.report_of("host0")["recent_refusals"] if it["name"] == "hider"])
    assert entry["cause"] == "exec" and "without_libc links no library" in entry["reason"]
    wait_until(lambda: "without_libc links no library" in cluster.logs()["host0"])


def test_a_failed_exec_leaves_the_layout_as_it_was(cluster, starters):
    script = f"""import os
try:
    os.execv({str(starters["glibc"])!r}, ["x" * {MiB}])
except OSError:
    print(open("/proc/self/personality").read())"""
    assert_as_natively(cluster, [sys.executable, "-c", script])


def test_one_with_a_call_where_its_parent_has_one_is_refused(cluster, tmp_path):
    """Nothing would tell its fork from the parent's."""
    source = """#include <unistd.h>
__attribute__((section(".calls"))) void call(void) { __asm__("syscall"); }
int main(int argc, char** argv) { return argc > 1 && execv(argv[1], argv + 1); }"""
    for name, linking, at in ("parent", "-no-pie", 1), ("same", "-static", 1), ("other", "-static", 2):
        placing = f"-Wl,--section-start=.calls={at << 27:#x}"
        execute(["gcc", linking, placing, "-xc", "-", "-o", tmp_path / name], input=source)
    cluster.run([tmp_path / "parent", tmp_path / "other"])
    result = cluster.run([tmp_path / "parent", "/usr/bin/env", tmp_path / "same"], check=False)
    assert result.returncode == 126 and "at the same address" in result.stderr


@pytest.mark.parametrize("program", [
    [PROGRAMS / "low_behaviour"],
    ["setarch", "-L", "/lib64/ld-linux-x86-64.so.2", PROGRAMS / "behaviour"]], ids=["below 512 MiB", "legacy layout"])
def test_a_paged_programs_inline_calls_are_served_wherever_its_code_is(cluster, program, tmp_path):
    *wrapper, program = program
    for case in list_cases("InlineCall.Forks/evicted:OwnSigsysHandler.*:UnusualFork.*:EveryKindOfRing.*"):
        assert_passed(run_cases(case, tmp_path, cluster.prefix(limit=QUOTA) + wrapper, program, QUOTA_BYTES=str(QUOTA)))


@pytest.fixture(scope="module")
def late_code(tmp_path_factory):
    """Returns a command."""
    directory, source = tmp_path_factory.mktemp("late"), Path(__file__).parent / "late_code.c"
    execute(["gcc", "-O1", source, "-o", directory / "late_code"])
    for address in LOW, LEGACY:
        execute(["gcc", "-O1", "-shared", "-fPIC", f"-Wl,-Ttext-segment={address}", source, "-o", directory / address])
    return lambda way, address: [directory / "late_code", way, address, directory / address]


@pytest.mark.parametrize("heap", ["far", "local"])
@pytest.mark.parametrize("address", [LOW, LEGACY])
@pytest.mark.parametrize("way", ["dlopen", "hint", "protected later", "32-bit"])
def test_code_that_is_mapped_later_cannot_take_sigsys_unseen(cluster, late_code, way, address, heap):
    assert execute(late_code(way, address)).stdout == "result 0, byte 0, ring yes\n"
    assert cluster.run(late_code(way, address), heap=heap).stdout == "result 0, byte 0, ring yes\n"


@pytest.mark.parametrize("address", [LOW, LEGACY])
@pytest.mark.parametrize("way", ["fixed", "fixed, and protected later"])
def test_code_at_a_fixed_address_is_guarded_or_else_refused(cluster, late_code, way, address):
    """A filter cannot be added beside the confined thread of root's process."""
    assert cluster.run(late_code(way, address), heap="local").stdout == "result 0, byte 0, ring yes\n"
    refused = cluster.run([*faking(SECCOMP, error=errno.EPERM), *late_code(way, address)], heap="local", check=False)
    assert (refused.returncode, refused.stdout) == (errno.EPERM, "") and "refusing code" in refused.stderr
    far = cluster.run(late_code(way, address), check=False)
    assert far.stdout == ("" if os.geteuid() == 0 else "result 0, byte 0, ring yes\n")


def low_program(directory, source, *options):
    execute(["gcc", "-no-pie", *options, "-xc", "-", "-o", directory / "low"], input=source)
    return directory / "low"


def test_a_low_program_that_makes_no_call_of_its_own_needs_no_filter(cluster, tmp_path):
    source = 'int main() { __asm__("mov $0x050f, %%eax" ::: "eax"); } __asm__(".fill 64, 1, 0x90");'
    for command in [low_program(tmp_path, source)], [sys.executable, "-c", ""]:
        cluster.run([*faking(SECCOMP, error=errno.EPERM), *command], heap="local")


def test_one_with_very_many_possible_calls_runs_and_is_guarded(cluster, tmp_path):
    source = (Path(__file__).parent / "late_code.c").read_text()
    program = low_program(tmp_path, '__asm__(".text; .fill 12000, 2, 0x050f");\n' + source, "-O1")
    assert_as_natively(cluster, [program, "in place"])


def test_programs_start_where_capabilities_may_not_be_read(cluster):
    assert_as_natively(cluster, [*faking(GETXATTR, error=errno.EPERM), "/bin/echo", "ran"])


def test_a_layout_that_the_user_chose_stays(cluster):
    assert_as_natively(cluster, ["setarch", "-L", "sh", "-c", "cat /proc/self/personality | cat"])


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
@pytest.mark.parametrize("change, contained, result", [
    ("seteuid(4100)", True, "refused"), ("setegid(4100)", True, "refused"), ("setreuid(-1, 4100)", True, "refused"),
    ("setregid(0, 4100)", True, "refused"), ("seteuid(4100)", False, "done"),
    ("seteuid(0) || setresgid(4100, 4100, 4100) || setuid(4100)", True, "done"),
    pytest.param("setuid(4100) || seteuid(4100)", True, "done",
                 marks=pytest.mark.known_bug("static-child-is-root-again", shows="'refused' == 'done'"))])
def test_one_cannot_lower_an_id_that_exec_might_raise_again(cluster, tmp_path, change, contained, result):
    """Without CAP_SYS_ADMIN the filter takes no_new_privs, under which Linux 6.12 does that."""
    program = static_program(tmp_path, f'return {change} ? !write(1, "refused", 7) : !write(1, "done", 4);')
    container = ["setpriv", "--bounding-set=-sys_admin"] if contained else []
    assert execute(["setarch", "--uname-2.6", *container, *cluster.prefix(), "env", program]).stdout == result


@pytest.mark.parametrize("kernel", [pytest.param(name, marks=pytest.mark.guest(name)) for name in ("6.12", "6.18")])
def test_its_child_is_never_root_again(make_cluster, tmp_path, kernel):
    program = static_program(tmp_path, """
        if (argc > 1) return geteuid() == 4100 ? 7 : 1;
        return seteuid(4100) ? 8 : execl("/proc/self/exe", "", "again", NULL);""")
    run = make_cluster(donors=2, cache="16M", donor_size="64M").prefix(attach="at-once")
    status = execute(["setpriv", "--bounding-set=-sys_admin", *run, "env", program], check=False).returncode
    assert status == (8 if kernel == "6.12" else 7)
