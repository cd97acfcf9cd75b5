"""Where farfence's use of signals shows, and where glibc's does too. signal_test.cpp has where it does not."""

import signal

import pytest

from local_cluster import BUILD, execute

PROGRAM = BUILD / "tests/programs/awkward_trap"


@pytest.mark.parametrize("setting", [
    "disabled", "enabled", "fs",
    pytest.param("reused", marks=pytest.mark.known_bug("trap-writes-to-signal-stack", shows="its data has changed")),
    pytest.param("blocked", marks=pytest.mark.known_bug("inline-call-blocked", shows=f"gave -{signal.SIGSYS:d}"))])
def test_an_inline_call_is_as_in_linux(cluster, setting):
    assert execute([PROGRAM, setting]).stdout == ""
    assert cluster.run(["prlimit", "--core=0", PROGRAM, setting]).stdout == "", "its data has changed"


def test_glibc_too_writes_to_a_signal_stack_that_is_enabled():
    assert " holds " in execute([PROGRAM, "setuid"]).stdout


def test_glibc_too_lets_an_ignored_signal_interrupt_a_call():
    execute([PROGRAM, "threads"], timeout=60)
