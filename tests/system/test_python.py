"""The Python module. An attachment lasts for a process's life, so each case has a process of its own."""

import sys
import textwrap

import numpy
import pytest

import farfence
from local_cluster import BUILD, FARFENCE, ROOT, execute


@pytest.fixture
def python(cluster):
    def run(source, prefix=()):
        env = {**cluster.env(), "PYTHONPATH": ROOT / "python", "FARFENCE_LIBRARY": BUILD / "lib/libfarfence.so"}
        script = "import farfence, numpy, pytest\n" + textwrap.dedent(source)
        return execute([*prefix, sys.executable, "-c", script], env=env).stderr

    return run


def test_arrays_ask_for_no_options_of_their_own(python):
    assert python("""
        farfence.attach(copies=3)
        farfence.zeros(1)
    """) == ""


def test_memory_lasts_as_long_as_any_view(python):
    python("""
        farfence.attach(limit_bytes=4 << 20)
        values = farfence.array(numpy.arange(4 << 20).reshape(-1, 4))
        view = values[1000::7, 2]
        del values
        assert (view == numpy.arange(4002, 4 << 20, 28)).all()
        assert farfence.statistics().pages_read > 0
        del view
        assert farfence.statistics().committed_bytes == 0
        assert farfence.zeros(0).shape == (0,) and farfence.zeros((), "i1") == 0
    """)


def test_a_string_type_without_a_length_gets_numpys(python):
    python("""
        for kind in str, bytes, "U", "S", "V", []:
            assert farfence.zeros(3, kind).dtype == numpy.zeros(3, kind).dtype, kind
        letters = farfence.zeros(3, str)
        letters[1] = "x"
        assert letters[1] == "x"
    """)


@pytest.mark.parametrize("view", [
    lambda table: table, lambda table: table[::-1, ::-3], lambda table: table.T, lambda table: table[:, 5],
    lambda table: table.reshape(10, 60, 700)[:, ::7, :9],
])
def test_a_fetch_asks_for_exactly_the_pages_of_its_rows(view):
    table = numpy.empty((600, 700), numpy.int64)
    table.flat = table.ctypes.data + 8 * numpy.arange(table.size)  # Each element holds its own address.
    rows = [7, 2, -1, 2]
    assert list(farfence._pages_of(view(table), rows)) == list(numpy.unique(view(table)[rows] & -4096))


def test_a_fetch_reaches_far_memory_and_ignores_any_other(python):
    python("""
        table = farfence.zeros((4096, 1536))
        assert farfence.fetch(table, [700]) > 0 and farfence.fetch(table, [3000], write=True) > 0
        assert farfence.fetch(numpy.ones(9), [3]) == farfence.fetch(table, []) == 0
        pytest.raises(IndexError, farfence.fetch, table, [4096])
        pytest.raises(TypeError, farfence.fetch, table, [True])
    """)


def test_refusals_name_their_cause(python, cluster):
    python(f"""
        pytest.raises(farfence.Error, farfence.attach, socket_path="{cluster.dir}/none").match("none")
        pytest.raises(ValueError, farfence.attach, reserve_bytes=-1)
        pytest.raises(ValueError, farfence.attach, copies=1)
        pytest.raises(MemoryError, farfence.zeros, 16 << 30, "u1").match("capacity")
        pytest.raises(ValueError, farfence.zeros, (1 << 40, 1 << 40))
        pytest.raises(ValueError, farfence.zeros, (-1, -1))
        pytest.raises(TypeError, farfence.zeros, 5, object)
        assert farfence.zeros(5).sum() == 0
    """)


def test_an_array_can_have_three_copies(python, cluster):
    python(f"""
        import json, subprocess
        farfence.attach(copies=3)
        values = farfence.zeros(16 << 20, "u1")
        status = json.loads(subprocess.check_output(["{FARFENCE}", "status", "--json", "--dir={cluster.dir}"]))
        assert status["hosts"][0]["three_copy_bytes"] == 16 << 20
    """)


def test_under_run_the_module_shares_the_attachment(python, cluster):
    python("assert farfence.zeros(9).sum() == 0 and farfence.statistics().reserved_bytes == 32 << 20",
           prefix=cluster.prefix(reserve="32M"))


FORK_AND_SUM = """
    import os, signal, warnings
    table = farfence.array([1, 2, 3])
    with warnings.catch_warnings(record=True) as said:
        child = os.fork() or os._exit(farfence.zeros(3, int).sum() + table.sum())
    status = os.waitstatus_to_exitcode(os.waitpid(child, 0)[1])
"""


def test_a_child_of_fork_has_no_far_arrays_and_python_says_why(python):
    python(FORK_AND_SUM + """
    assert status == -signal.SIGSEGV and "run --heap local" in str(said[0].message)
    del table
    with warnings.catch_warnings(record=True) as said:
        os.fork() or os._exit(0)
    assert not said
    """, prefix=["prlimit", "--core=0"])


def test_under_run_it_has_a_snapshot(python, cluster):
    python(FORK_AND_SUM + "    assert (status, said) == (6, [])", prefix=cluster.prefix(heap="local"))
