"""Where the signal that serves an inline call still does harm. signal_test.cpp has where it does none."""

import signal

import pytest

from local_cluster import BUILD, execute

PROGRAM = BUILD / "tests/programs/awkward_trap"


@pytest.mark.parametrize("setting", [
    pytest.param("stack", marks=pytest.mark.known_bug("trap-writes-to-signal-stack", shows="its data has changed")),
    pytest.param("blocked", marks=pytest.mark.known_bug("inline-call-blocked", shows=f"gave -{signal.SIGSYS:d}"))])
def test_an_inline_call_is_as_in_linux(cluster, setting):
    assert execute([PROGRAM, setting]).stdout == ""
    assert cluster.run(["prlimit", "--core=0", PROGRAM, setting]).stdout == "", "its data has changed"
