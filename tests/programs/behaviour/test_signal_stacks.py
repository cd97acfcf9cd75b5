"""What farfence's signals still do to a program's signal stack. signal_test.cpp has what they do not."""

import pytest

from local_cluster import BUILD, execute

PROGRAM = BUILD / "tests/programs/given_up_signal_stack"


@pytest.mark.known_bug("trap-writes-to-signal-stack", shows="the reused memory has changed")
def test_an_inline_call_leaves_a_signal_stack_alone_that_was_given_up(cluster):
    assert execute([PROGRAM]).stdout == ""
    assert cluster.run([PROGRAM]).stdout == "", "the reused memory has changed"
