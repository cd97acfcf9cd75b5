"""The manual's steps for a new admission key, with a slip, an absent host or an exporter."""

import re
import shutil

import pytest

from fleets import holds_within
from local_cluster import FARFENCE, ROOT, execute, farfence, wait_until
from network.test_admitted_donors import rig
from test_observing import get

__all__ = ["rig"]


def make_admission_key(rig):
    """Returns the old one's name."""
    old = rig.cli("trust").stdout.split()[0]
    (rig.dir / "admission.key").unlink()
    farfence("keygen", "--admission", rig.dir / "admission.key")
    return old


def admit_all_anew(rig):
    """Every step but the last. Returns the old key's name."""
    old = make_admission_key(rig)
    wait_until(lambda: rig.cli("trust", "--add", check=False).returncode == 0)
    rig.send_to_all()
    for donor in rig.donors:
        name = rig.admit(donor)
        wait_until(lambda: rig.report_of(donor)["donor_key"] == name)
    rig.wait_for(lambda status: status["health"] == "ok")
    return old


@pytest.mark.known_bug("revoked-admission-key-still-admits", shows="is revoked, and still admits")
def test_an_admission_key_that_is_called_revoked_admits_nobody(rig):
    old_key = shutil.copy(rig.donor_key("donor0"), rig.dir / "old")
    old = admit_all_anew(rig)
    if rig.cli("trust", "--revoke", old, check=False).returncode == 0:
        rig.send_to_all()
        check = execute(rig.command_of("donor0", check_config=True, donor_key=old_key), check=False)
        assert check.returncode != 0, f"{old} is revoked, and still admits a donor"


@pytest.mark.known_bug("trust-add-passes-a-silent-host", shows="no step was refused")
def test_donors_get_no_key_that_a_silent_host_would_not_trust(rig):
    rig.await_members()
    rig.pause("host0")
    rig.await_problem("HOST_DOWN")
    make_admission_key(rig)
    steps = [rig.cli(*step, check=False) for step in (["trust", "--add"], ["admit", "-"])]
    rig.resume("host0")
    refusals = [step.stderr for step in steps if step.returncode != 0]
    assert refusals, "no step was refused"
    assert "host0" in refusals[0]


@pytest.mark.known_bug("new-admission-key-blinds-the-exporter", shows="the exporter sees no host")
def test_the_exporter_still_sees_the_fleet(rig):
    """It gets a copy of the key file if its unit says so, and is restarted if the manual says so."""
    has_a_copy = "LoadCredential" in (ROOT / "packaging/systemd/farfence-metrics.service").read_text()
    steps = (ROOT / "docs/deploy.md").read_text().partition("## Revoke a donor's key\n")[2].partition("\n## ")[0]

    def start_exporter():
        key = shutil.copy(rig.dir / "key", rig.dir / "credential") if has_a_copy else rig.dir / "key"
        exporter = rig.spawn([FARFENCE, "metrics", "--config=/dev/null", f"--key-file={key}", "--listen=127.0.0.1:0",
                              *(f"--seeds={rig.address(donor)}" for donor in rig.donors)])
        url = re.search(r"http://\S+", exporter.stdout.readline())[0]
        return lambda: 'farfence_host_up{host="host0"} 1' in get(url)

    sees_the_host = start_exporter()
    wait_until(sees_the_host)
    old = admit_all_anew(rig)
    wait_until(lambda: rig.cli("trust", "--remove", old, check=False).returncode == 0)
    rig.send_to_all()
    if "farfence-metrics" in steps:
        sees_the_host = start_exporter()
    rig.wait_for(lambda status: status["health"] == "ok")
    if holds_within(5, lambda: not sees_the_host()):  # It may take a while to lose sight, and to regain it.
        assert holds_within(5, sees_the_host), "the exporter sees no host"
