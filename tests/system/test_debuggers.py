"""gdb works on a paged program."""

from local_cluster import MiB, execute
from test_library import python


def gdb(*commands):
    return ["gdb", "-nx", "-batch", *(word for command in commands for word in ("-ex", command))]


def test_a_breakpoint_may_lie_in_code_that_farfences_thread_runs(cluster):
    """It is set after the launcher's exec. With glibc 2.41, gdb aborts over that breakpoint in the launcher."""
    debugger = gdb("handle SIGSYS nostop noprint pass", "set breakpoint pending on", "tcatch exec", "run",
                   "break memcpy if $rsp == 0", "continue")
    assert "exited normally" in execute([*debugger, "--args", *cluster.prefix(attach="at-once"), "true"]).stdout


def test_a_breakpoint_may_lie_on_a_function_that_farfence_replaces(cluster):
    debugger = gdb("handle SIGSYS nostop noprint pass", "set breakpoint pending on", "tbreak fork", "run", "continue")
    output = execute([*debugger, "--args", *cluster.prefix(), "bash", "-c", "(true); exit"]).stdout
    assert "Temporary breakpoint 1, " in output and "exited normally" in output


def test_one_on_a_call_that_must_be_diverted_is_refused_with_the_cause(cluster):
    debugger = gdb("set breakpoint pending on", "break munmap if $rsp == 0", "run")
    output = cluster.run([*debugger, "true"], check=False).stderr
    assert "farfence: a breakpoint lies on" in output


def test_a_core_file_leaves_out_the_addresses_that_the_library_reserves(cluster, tmp_path):
    program = cluster.spawn(python("print('ready'); input()"), env=cluster.env())
    assert program.stdout.readline() == "ready\n"
    core, most = tmp_path / "core", 128 * MiB
    execute(["prlimit", "--core=0", f"--fsize={most}", *gdb(f"gcore {core}"), "-p", program.pid])
    assert core.stat().st_size < most
    core.unlink()
