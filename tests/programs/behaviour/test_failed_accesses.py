"""No program goes on past an access that has failed, and a handler that follows the manual keeps working."""

import os
import signal
import subprocess
import sys

import pytest

import manual
from local_cluster import BUILD, execute
from losses import give_up_unknown_donors

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="needs root")

HANDLER = BUILD / "tests/programs/sigbus_handler"
LINKED_HANDLER = BUILD / "tests/programs/linked_sigbus_handler"
IN_THE_UNIT = ["prlimit", "--core=0", sys.executable, manual.__file__, "unit"]
SKIPPED = "SIGBUS handler would go on without that access"
NO_ROOM = "cannot write to more memory"


@pytest.fixture
def pair(make_cluster):
    return make_cluster(donors=2, cache="32M", donor_size="2G")


def finish(program, line=None):
    output, errors = program.communicate(line, timeout=100)
    return program.returncode, output, errors


def read_after_a_loss(pair, commands):
    programs = [pair.spawn(command, env=pair.env(), stderr=subprocess.PIPE) for command in commands]
    for program in programs:
        assert program.stdout.readline() == "ready\n"
    pair.kill("donor0")
    pair.restart("donor1", empty=True)
    give_up_unknown_donors(pair)
    return [finish(program, "\n") for program in programs]


def assert_ended(result, status, *reasons):
    assert result[:2] == (-status, ""), result
    assert all(reason in result[2] for reason in reasons), f"a reason is missing from {result[2]!r}"


@pytest.mark.parametrize("alone", [False, True], ids=["in a run", "with the library alone"])
def test_a_handler_may_jump_out_of_a_lost_page_but_not_skip_it(pair, alone):
    program = [LINKED_HANDLER] if alone else [*pair.prefix(), HANDLER]
    skipper, *others = read_after_a_loss(pair, [[*program, habit, "read"] for habit in ("skip", "jump", "chain")])
    assert_ended(skipper, signal.SIGKILL, SKIPPED)
    assert others == [(0, "jumped\n", "")] * 2


@pytest.mark.parametrize("machine", [["prlimit", "--core=0"], IN_THE_UNIT], ids=["unconfined", "in the manual's unit"])
def test_a_refused_write_gives_its_reason_and_may_be_tried_again_but_not_skipped(cluster, machine):
    prefix = [*machine, *cluster.prefix(commit="touch", commit_limit="48M")]
    skipper, jumper, retrier, plain = map(finish, [
        cluster.spawn([*prefix, HANDLER, habit, "write"], stderr=subprocess.PIPE)
        for habit in ("skip", "jump", "retry", "none")])
    assert_ended(skipper, signal.SIGKILL, NO_ROOM, SKIPPED)
    assert_ended(plain, signal.SIGBUS, NO_ROOM)
    assert jumper[:2] == (0, "jumped\n") and NO_ROOM in jumper[2]
    assert retrier[:2] == (0, "went on\n") and NO_ROOM in retrier[2]


def test_a_handler_may_skip_an_access_to_a_truncated_file(cluster):
    assert cluster.run([HANDLER, "skip", "file"]).stdout == "went on\n"


@pytest.mark.parametrize("other_threads", [
    1, pytest.param(0, marks=pytest.mark.known_bug("unit-turns-sigbus-into-sigsys", shows="a reason is missing"))])
def test_in_the_manuals_unit_the_daemons_kill_gives_its_reason(cluster, other_threads):
    pinner = f"""import ctypes, mmap, signal, threading, time
for _ in range({other_threads}): threading.Thread(target=time.sleep, args=[99], daemon=True).start()
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGBUS])
block = mmap.mmap(-1, 128 << 20, mmap.MAP_PRIVATE)
start = ctypes.c_void_p(ctypes.addressof(ctypes.c_char.from_buffer(block)))
ctypes.CDLL(None).mprotect(start, len(block), mmap.PROT_READ | mmap.PROT_WRITE | mmap.PROT_EXEC)
block[::4096] = b"x" * (len(block) // 4096)
"""
    result = execute([*IN_THE_UNIT, *cluster.prefix(limit="8M"), sys.executable, "-c", pinner], check=False)
    assert_ended((result.returncode, result.stdout, result.stderr), signal.SIGKILL, "is killing this process")


FILLER = """
public class Filler {
  public static void main(String[] words) throws Exception {
    var field = sun.misc.Unsafe.class.getDeclaredField("theUnsafe");
    field.setAccessible(true);
    var memory = (sun.misc.Unsafe) field.get(null);
    long start = memory.allocateMemory(4L << 30);
    try {
      for (long at = 0; at < 4L << 30; at += 4 << 20) memory.putLong(start + at, 1);
    } finally {
      System.out.println("went on");
    }
  }
}
"""


def test_java_does_not_skip_a_refused_write(pair, tmp_path):
    (tmp_path / "Filler.java").write_text(FILLER)
    execute(["javac", tmp_path / "Filler.java"])
    result = pair.run(["java", "-Xmx32m", "-XX:+UseSerialGC", "-cp", tmp_path, "Filler"], check=False,
                      commit="touch", commit_limit="400M")
    assert_ended((result.returncode, result.stdout, result.stderr), signal.SIGKILL, NO_ROOM, SKIPPED)


RECOVERER = """package main
// #include <stdlib.h>
import "C"
import ("fmt"; "runtime/debug"; "unsafe")
func main() {
    debug.SetPanicOnFault(true)
    block := C.malloc(1 << 30)
    defer func() { C.free(block); fmt.Println(recover() != nil) }()
    for at := 0; at < 1 << 30; at += 4 << 20 { *(*byte)(unsafe.Add(block, at)) = 1 }
}
"""


def test_go_may_recover_from_one(cluster, tmp_path):
    (tmp_path / "recoverer.go").write_text(RECOVERER)
    execute(["env", f"GOCACHE={tmp_path}/cache", "go", "build", "recoverer.go"], cwd=tmp_path)
    assert cluster.run([tmp_path / "recoverer"], commit="touch", commit_limit="200M").stdout == "true\n"
