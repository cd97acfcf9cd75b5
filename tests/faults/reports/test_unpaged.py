"""A run's large process that is not paged is named in status, in `explain` and on its standard error."""

import subprocess

import pytest

from local_cluster import BUILD, wait_until

PROGRAMS = BUILD / "tests" / "programs"
STATIC = PROGRAMS / "static_sweeper"
NOTICE = "outside its run's limits, and is not paged: it is statically linked\n"


def start(rig, script, errors, **terms):
    process = rig.spawn([*rig.prefix(**{"name": "graph", "limit": "8M", **terms}), "sh", "-c", script], stderr=errors)
    assert process.stdout.readline() == "ready\n"
    return process


def unpaged_on(rig):
    return [(one["program"], one["reason"]) for one in rig.report_of("host0")["unpaged"]]


@pytest.mark.parametrize("ending", ["", "; :"], ids=["in the shell's place", "its child"])
def test_a_static_service_behind_a_shell(rig, ending):
    service = start(rig, f"echo ready; read go; {STATIC} 80{ending}", subprocess.PIPE)
    rig.restart("host0")
    print("go", file=service.stdin, flush=True)
    [problem] = [one for one in rig.await_problem("NOT_PAGED")["problems"] if one["code"] == "NOT_PAGED"]
    assert "static_sweeper of graph on host0 has" in str(problem) and "statically linked" in str(problem)
    explanation = rig.cli("explain", "graph").stdout
    assert "static_sweeper, is not paged: it is statically linked" in explanation and "--limit" not in explanation
    service.stdin.close()
    [line] = service.stderr.readlines()
    assert line.startswith("farfence: static_sweeper has ") and line.endswith(NOTICE)
    wait_until(lambda: not unpaged_on(rig))


def test_a_file_that_has_taken_the_place_of_standard_error_is_left_alone(rig, tmp_path):
    with open(tmp_path / "log", "w") as log:
        start(rig, f"{STATIC} 80 2> {tmp_path}/data", log)
    rig.await_problem("NOT_PAGED")
    assert (tmp_path / "data").read_text() == (tmp_path / "log").read_text() == ""


def test_what_is_paged_or_meant_to_be_local_is_not_named(make_rig):
    rig = make_rig(cache="128M")
    start(rig, f"{PROGRAMS}/sweeper 80", None, limit="96M")
    start(rig, f"{STATIC} 80", None, heap="local")
    assert rig.spawn([STATIC, 80]).stdout.readline() == "ready\n"
    start(rig, f"{STATIC} 80", subprocess.DEVNULL)  # By the time that this one is named, so would those be.
    assert wait_until(lambda: unpaged_on(rig)) == [("static_sweeper", "it is statically linked")]
