"""How words are read, and which mistakes exit with 2."""

import json
import os
import shutil

import pytest

from local_cluster import farfence, wait_until


@pytest.mark.parametrize("words", ["--divide-reservation --reserve 8M --", "--divide-reservation --reserve 8M",
                                   "--reserve 8M --divide-reservation"])
def test_a_flag_of_run_takes_no_value(cluster, words):
    assert cluster.cli("run", *words.split(), "echo", "--limit", "word").stdout == "--limit word\n"


@pytest.mark.parametrize("words", ["set --dir c graph", "up --dir c --donors 0", "up --dir c --host-option colour=red"])
def test_a_bad_command_line_exits_with_2(tmp_path, words):
    result = farfence(*words.split(), check=False, cwd=tmp_path)
    assert result.returncode == 2, f"it exits with {result.returncode}"
    assert not os.listdir(tmp_path)


@pytest.mark.parametrize("name", [os.fsdecode(b"caf\xe9"), "\u5206" * 22], ids=["Latin-1", "cut inside a character"])
def test_a_run_is_found_under_the_name_that_is_shown(cluster, tmp_path, name):
    cluster.start([shutil.copy("/bin/cat", tmp_path / name)], attach="at-once")
    [partition] = wait_until(cluster.partitions)
    for spelling in partition["name"], os.fsdecode(os.fsencode(name)[:64]):
        cluster.cli("set", spelling, "--limit=8M")
        assert json.loads(cluster.cli("explain", spelling, "--json").stdout)["limit_bytes"] == 8 << 20
