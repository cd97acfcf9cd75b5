"""What farfence says from inside a program harms neither the program nor its data."""

import subprocess
import sys

import pytest

from local_cluster import BUILD, execute

PRELUDE = """
import mmap, os, signal, socket, sys
signal.signal(signal.SIGPIPE, signal.SIG_DFL)

def be_refused():
    try: bytearray(512 << 20)
    except MemoryError: return
    sys.exit(3)

def map_much_local_memory():
    mmap.mmap(-1, 300 << 20, mmap.MAP_PRIVATE, mmap.PROT_READ | mmap.PROT_WRITE | mmap.PROT_EXEC)
"""

any_notice = pytest.mark.parametrize("provoke", ["be_refused()", "map_much_local_memory()"])


def command(cluster, source, *shell):
    return [*cluster.prefix(commit_limit="128M"), *shell, sys.executable, "-c", PRELUDE + source]


@any_notice
def test_a_notice_reaches_the_stderr_that_was_given(cluster, provoke):
    assert execute(command(cluster, provoke)).stderr.startswith("farfence: ")


@any_notice
@pytest.mark.parametrize("redirection, close", [("2>&-", ""), ("", "os.close(2)")], ids=["at the start", "later"])
def test_none_goes_to_a_data_file_that_took_a_closed_stderrs_place(cluster, tmp_path, provoke, redirection, close):
    execute(command(cluster, f"""
{close}
assert os.open("records", os.O_WRONLY | os.O_CREAT) == 2
os.set_inheritable(2, True)
os.write(2, b"first ")
{provoke}
os.write(2, b"second")
""", "sh", "-c", f'exec "$@" {redirection}', "sh"), cwd=tmp_path)
    assert (tmp_path / "records").read_text() == "first second"


@any_notice
@pytest.mark.parametrize("make", [
    "reader, writer = os.pipe(); os.close(reader)",
    "reader, writer = os.pipe(); os.set_inheritable(reader, True); os.write(writer, bytes(1 << 16))",
    "ends = socket.socketpair(); ends[0].set_inheritable(True); ends[0].shutdown(socket.SHUT_RD); "
    "writer = ends[1].fileno()"], ids=["closed pipe", "full pipe", "shut socket"])
def test_none_kills_or_hangs_a_program_whose_stderr_is_not_read(cluster, provoke, make):
    starter = f"import os, socket, sys; {make}; os.dup2(writer, 2); os.execv(sys.argv[1], sys.argv[1:])"
    execute([sys.executable, "-c", starter, *command(cluster, provoke)], timeout=30)


def test_a_refused_program_is_told_of_where_its_errors_would_have_gone(cluster):
    refused = BUILD / "tests/programs/without_libc"
    result = subprocess.run([*cluster.prefix(attach="at-once"), "sh", "-c", f"{refused} 2>&1"], capture_output=True,
                            timeout=60)
    assert b"farfence: refusing to run" in result.stdout
