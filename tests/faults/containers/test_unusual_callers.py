"""farfence-runc under other callers than the usual ones, and over other runtimes."""

import json
import shutil
import signal

import pytest

from containers.test_runc import await_ready, downloaded_profile
from containers.test_unusual_containers import PAGED, image, rig, runc, write_script
from engines import Podman, make_image
from local_cluster import execute

__all__ = ["downloaded_profile", "image", "rig", "runc"]

LIBRARY = "libfarfence-preload.so"


@pytest.mark.known_bug("spaced-option-leaves-a-container-unpaged", shows="it ran unpaged")
def test_an_option_that_only_crun_has_may_have_its_value_apart(runc, image):
    """A script stands for crun. It takes the option, and leaves the rest to runc."""
    crun = write_script(runc.dir / "crun", '[ "$1" = --cgroup-manager ] && shift 2\nexec runc "$@"')
    wrapper, *words = runc.command(image, ["env"], PAGED)
    result = execute([wrapper, "--cgroup-manager", "disabled", *words], input="", check=False,
                     env=runc.env | {"FARFENCE_RUNTIME": str(crun)})
    if result.returncode == 0:
        assert LIBRARY in result.stdout, "it ran unpaged"
    else:
        assert "farfence" in result.stderr and "--cgroup-manager" in result.stderr


@pytest.mark.known_bug("exec-rewrites-the-process-file", shows="the file then failed: .*farfence-launcher")
def test_one_process_file_serves_a_paged_container_and_a_plain_one(runc, image):
    probe = runc.dir / "probe.json"
    probe.write_text(json.dumps({"args": ["/bin/echo", "well"], "cwd": "/", "user": {"uid": 0, "gid": 0}}))
    paged, plain = (await_ready(runc.start(image, ["sweeper", 1], annotations)) for annotations in (PAGED, {}))
    assert runc.call("exec", "--process", probe, paged.name).stdout == "well\n"
    result = runc.call("exec", "--process", probe, plain.name, check=False)
    assert result.stdout == "well\n", f"the file then failed: {result.stderr}"


@pytest.mark.known_bug("ignored-sigchld-hides-a-paged-container", shows="took it for a plain container")
@pytest.mark.parametrize("command, words, sign", [("exec", ["env"], LIBRARY), ("checkpoint", [], "would lack")],
                         ids=["exec", "checkpoint"])
def test_the_caller_may_ignore_sigchld(runc, image, command, words, sign):
    """A script stands for CRIU."""
    paged = await_ready(runc.start(image, ["sweeper", 1], PAGED))
    runtime = write_script(runc.dir / "runtime", 'case " $* " in *" checkpoint "*) exit;; esac\nexec runc "$@"')
    result = execute([*runc.program, command, paged.name, *words], env=runc.env | {"FARFENCE_RUNTIME": str(runtime)},
                     check=False, preexec_fn=lambda: signal.signal(signal.SIGCHLD, signal.SIG_IGN))
    is_known = sign in result.stdout + result.stderr
    assert is_known or result.returncode == 0, result.stderr
    assert is_known, f"{command} took it for a plain container"


@pytest.mark.known_bug("podman-loses-the-chosen-runtime", shows="the chosen runtime got no start")
def test_podman_calls_the_chosen_runtime_throughout(downloaded_profile, rig):
    """This one shares runc's state, so the container runs either way. With crun's own, it would not."""
    with Podman(rig) as podman:
        calls = podman.dir / "calls"
        runtime = write_script(podman.dir / "runtime", f'echo "$@" >> {calls}\nexec {shutil.which("runc")} "$@"')
        settings = podman.dir / "containers.conf"
        settings.write_text(settings.read_text().replace('"PATH=', f'"FARFENCE_RUNTIME={runtime}", "PATH='))
        podman.env["FARFENCE_RUNTIME"] = str(runtime)
        assert LIBRARY in podman.run(podman.add_image(make_image(podman.dir / "image", "/bin/env")), ["env"],
                                     PAGED).stdout
        words = calls.read_text().split()
    assert "create" in words
    assert "start" in words, "the chosen runtime got no start"
