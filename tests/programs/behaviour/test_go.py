"""Go changes signals' actions by inline calls. The variable GO names another compiler than Debian's."""

import os
from pathlib import Path

import pytest

from local_cluster import BUILD, Cluster, execute

SOURCES = Path(__file__).parent / "go"
LIBRARY = BUILD / "lib/libfarfence.so"


@pytest.fixture(scope="module")
def cluster():
    with Cluster(cache="64M", donor_size="2G") as cluster:
        yield cluster


def build(source, mode, directory, **environment):
    output = directory / Path(source).stem
    execute([os.environ.get("GO", "go"), "build", f"-buildmode={mode}", "-o", output, SOURCES / source],
            env={**os.environ, "GOCACHE": str(BUILD / "go-cache"), "CGO_ENABLED": "1", "CC": "gcc", **environment})
    return output


@pytest.mark.parametrize("mode", ["exe", "pie", "c-shared"])
def test_a_program_starts_children_and_keeps_its_sigsys(cluster, mode, tmp_path):
    command = [build("starter.go", mode, tmp_path)]
    if mode == "c-shared":
        command = ["/usr/bin/python3", "-c", "import ctypes, sys; ctypes.CDLL(sys.argv[1]).Start()", *command]
    native = execute(command).stdout
    assert "SigBlk" in native and ("bad system call" in native) == (mode != "c-shared")
    far = cluster.run(command)
    assert far.stdout == native and "stays local" not in far.stderr
    assert execute(command, env={**cluster.env(), "ATTACH_WITH": str(LIBRARY)}).stdout == native


@pytest.mark.parametrize("mode", ["exe", "pie"])
@pytest.mark.parametrize("randomised", [True, False], ids=["at random addresses", "at its parent's"])
def test_one_without_cgo_may_be_started_by_a_library_program(cluster, mode, randomised, tmp_path):
    program = build("plain.go", mode, tmp_path, CGO_ENABLED="0")
    script = "import ctypes, os, sys; ctypes.CDLL(sys.argv[1]).farfence_attach(None) or os.execv(sys.argv[2], ['go'])"
    command = [*([] if randomised else ["setarch", "-R"]), "/usr/bin/python3", "-c", script, LIBRARY, program]
    assert execute(command, env=cluster.env()).stdout == "bad system call\n"


def test_one_that_links_libc_without_cgo_is_told_that_its_heap_is_local(cluster, tmp_path):
    assert cluster.run([build("linked.go", "exe", tmp_path, CGO_ENABLED="0")]).stderr.count("stays local") == 1
