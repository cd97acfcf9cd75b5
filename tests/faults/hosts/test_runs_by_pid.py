"""An operator names a run by one of its processes, in a fleet of several hosts."""

import pytest

from runs import shell, terms_of


@pytest.mark.known_bug("set-overlooks-a-small-process", shows="it was refused: .*no host has a run named")
def test_set_finds_a_run_by_a_process_that_is_too_small_to_be_paged(make_rig):
    rig = make_rig(hosts=2)
    wrapper = shell(rig, "nightly", reserve="8M")
    result = rig.cli("set", wrapper.pid, "--reserve=4M", check=False)
    assert result.returncode == 0, f"it was refused: {result.stderr}"
    assert terms_of(rig, "nightly")[0] == 4
