"""The Debian package, unpacked outside the checkout, and the examples built against it."""

import re
import shlex
import sys

import pytest

from local_cluster import BUILD, execute


@pytest.fixture(scope="module")
def prefix(tmp_path_factory):
    directory = tmp_path_factory.mktemp("package")
    execute(["cpack", "--config", BUILD / "CPackConfig.cmake", "-B", directory], cwd=directory, timeout=280)
    [package] = directory.glob("*.deb")
    assert "libssl3" in execute(["dpkg-deb", "--field", package, "Depends"]).stdout
    execute(["dpkg-deb", "--extract", package, directory / "root"])
    return directory / "root/usr"


def test_the_installed_tree_stands_alone(prefix, tmp_path):
    for program in "farfence", "farfence-bench", "farfence-runc":
        assert str(BUILD) not in execute(["ldd", prefix / "bin" / program]).stdout
    assert "statically linked" in execute(["ldd", prefix / "lib/farfence-launcher"]).stdout
    execute([prefix / "bin/farfence", "bench", "graph", "--scans", "1", "--duration", "1s"], cwd=tmp_path)


def test_the_examples_build_and_run(prefix, cluster, tmp_path):
    examples = prefix / "share/doc/farfence/examples"
    env = {**cluster.env(), "LD_LIBRARY_PATH": prefix / "lib", "PKG_CONFIG_PATH": prefix / "lib/pkgconfig",
           "PYTHONPATH": prefix / "lib/python3/dist-packages"}
    (tmp_path / "CMakeLists.txt").write_text(f"""
        cmake_minimum_required(VERSION 3.16)
        project(outside CXX)
        find_package(farfence 0.1 REQUIRED)
        add_executable(word_count {examples}/word_count.cpp)
        target_link_libraries(word_count farfence::farfence)
        add_executable(static_word_count {examples}/word_count.cpp)
        target_link_libraries(static_word_count farfence::static -static)
    """)
    execute(["cmake", "-GNinja", f"-DCMAKE_PREFIX_PATH={prefix}", "."], cwd=tmp_path)
    execute(["ninja"], cwd=tmp_path)
    for program in "word_count", "static_word_count":
        assert execute([tmp_path / program], env=env, input="b a b").stdout == "1 a\n2 b\n"

    for linking in [], ["--static"]:
        found = execute(["pkg-config", *linking, "--cflags", "--libs", "farfence"], env=env).stdout.split()
        execute(["cc", *linking, "-std=c99", examples / "squares.c", *found, "-o", tmp_path / "squares"])
        assert execute([tmp_path / "squares"], env=env).stdout == f"{5_000_000 ** 2}\n"

    assert "Every row was right" in execute([sys.executable, examples / "embeddings.py"], env=env).stdout


def test_debug_symbols_are_in_a_package_of_their_own(prefix):
    [symbols] = prefix.parents[1].glob("farfence-dbgsym_*.ddeb")
    contents = execute(["dpkg-deb", "--contents", symbols]).stdout
    for file in "bin/farfence", "lib/libfarfence-preload.so":
        facts = execute(["readelf", "--sections", "--notes", prefix / file]).stdout
        assert ".debug_info" not in facts
        assert "/.build-id/{}/{}.debug".format(*re.search(r"Build ID: (..)(\w+)", facts).groups()) in contents


def commands_of_units(prefix):
    units = list((prefix / "lib/systemd/system").iterdir())
    assert len(units) == 3
    return [shlex.split(re.search("^ExecStart=(.*)", unit.read_text(), re.M)[1]) for unit in units]


def test_the_units_name_commands_that_exist(prefix):
    for program, *words in commands_of_units(prefix):
        assert program == "/usr/bin/farfence"
        execute([prefix / "bin/farfence", *words, "--help"])


def test_so_do_those_under_another_prefix(tmp_path):
    prefix = tmp_path / "far memory"
    execute(["cmake", "--install", BUILD, "--prefix", prefix])
    for command in commands_of_units(prefix):
        execute([*command, "--help"], env={"PATH": "/nowhere"})
