"""A program below a static one runs as it does natively, even if it is not paged."""

import pytest

from local_cluster import execute
from test_go import build
from test_static_children import LARGE_PARENT


@pytest.mark.known_bug("unpaged-descendant-dies-of-sigsys", shows="SIGSYS|signal: bad system call")
def test_go_with_cgo_below_a_static_parent_that_empties_the_environment(cluster, tmp_path):
    command = [*LARGE_PARENT, "busybox", "env", "-i", "PATH=/usr/bin", build("starter.go", "pie", tmp_path)]
    assert cluster.run(command, attach="late").stdout == execute(command).stdout
