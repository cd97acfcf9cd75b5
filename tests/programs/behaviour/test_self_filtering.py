"""A program's filter may kill for calls that the program never makes."""

import pytest

from local_cluster import BUILD, execute

PROGRAM = BUILD / "tests/programs/self_filtering"


@pytest.mark.parametrize("case", ["capset", "handler", "fork", "blocking_handler"])
def test_farfence_makes_none_of_them_either(cluster, case):
    unit = ["prlimit", "--core=0", PROGRAM, "unit"]
    assert execute([*unit, PROGRAM, case], check=False).returncode == 0, "it fails without farfence"
    execute([*unit, *cluster.prefix(), PROGRAM, case])
