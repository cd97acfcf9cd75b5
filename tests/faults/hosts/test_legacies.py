"""A successor has what the last daemon had, and whatever is newer and valid."""

import os
import signal

import pytest

from hosts.test_successors import replace
from hosts.test_supervision import await_successor, names, start_job  # noqa: F401
from local_cluster import MiB, wait_until
from network.test_admitted_donors import OwnDonorKeys
from runs import restart_host, start_host


@pytest.fixture
def rig(own_network, make_cluster):
    return make_cluster(OwnDonorKeys, donors=3)


@pytest.fixture
def settings(rig):
    """The file from which the host has its cache of 32 MiB."""
    file = rig.dir / "host.toml"
    file.write_text("[host]\ncache = '32M'\n")
    restart_host(rig, config=file, cache=None)
    await_successor(rig)
    return file


def cache_mib(rig):
    return rig.report_of("host0")["cache_bytes"] / MiB


def hang(file):
    """Whoever opens it from now on waits for ever."""
    os.mkfifo(file.with_name("fifo"))
    file.with_name("fifo").rename(file)


def keys_of_host(rig):
    report = rig.report_of("host0")
    return report["cluster_keys"], report["trust"]


@pytest.mark.parametrize("spoil", [lambda file: file.write_text(""), os.unlink, hang], ids=["empty", "gone", "stuck"])
def test_a_revoked_donor_stays_out_though_the_key_file_is_spoilt(rig, spoil):
    job = start_job(rig)
    await_successor(rig)
    name = rig.report_of("donor2")["donor_key"]
    rig.cli("key", "--add")
    rig.cli("trust", "--revoke", name, "--force")
    rig.send_keys("host0")
    wait_until(lambda: name in rig.logs()["host0"])
    keys = keys_of_host(rig)
    spoil(rig.key_file("host0"))
    for _ in range(2):
        replace(rig)
        assert keys_of_host(rig) == keys
    assert job.ask("read") == 0
    assert "donor2" not in [view["name"] for view in rig.report_of("host0")["donors"] if view["state"] == "up"]


def test_a_successor_lets_no_file_end_the_checking_of_donors(rig):
    keys, file = keys_of_host(rig), rig.key_file("host0")
    file.write_text(file.read_text().splitlines()[-1])
    replace(rig)
    assert keys_of_host(rig) == keys


@pytest.mark.parametrize("text", ["[host]\ncahce = '48M'", "[host]\ncache = '100T'", None],
                         ids=["misspelt", "fails a check", "stuck"])
def test_a_spoilt_file_of_settings_costs_nothing_through_a_reload_and_many_deaths(rig, settings, text):
    job = start_job(rig)
    settings.write_text("[host]\ncache = '40M'\n")
    replace(rig)
    assert cache_mib(rig) == 40
    successor = await_successor(rig)
    settings.write_text(text) if text else hang(settings)
    os.kill(rig.supervisor("host0"), signal.SIGUSR2)
    wait_until(lambda: "the daemon is not replaced" in rig.logs()["host0"])
    assert rig.successor("host0") == successor
    for _ in range(3):
        replace(rig)
        assert cache_mib(rig) == 40
    assert job.ask("read") == 0 and "hangs" not in rig.logs()["host0"]


def test_nor_does_one_that_fails_only_in_the_start_itself(rig, settings):
    """Its socket is another host's."""
    rig.add_host(cache="32M")
    rig.await_health()
    settings.write_text(f"[host]\ncache = '32M'\nsocket = '{rig.socket()}'")
    restart_host(rig, socket=None)
    settings.write_text(f"[host]\ncache = '40M'\nsocket = '{rig.socket(1)}'")
    for _ in range(2):
        replace(rig)
        assert cache_mib(rig) == 32
    assert "another host daemon is serving" in rig.logs()["host0"]


def test_what_set_host_changed_outlasts_both_files(rig, settings):
    settings.write_text("[host]\ncache = '40M'\n")
    rig.cli("set-host", "host0", "--cache=48M")
    for file in settings, rig.dir / "host0.identity/changes.json":
        file.write_text("rubbish")
        replace(rig)
        assert cache_mib(rig) == 48


def test_a_successor_has_the_last_addresses_of_names(rig, settings, names):  # noqa: F811
    names.write_text(f"127.0.1.9 seed.test\n{rig.ip('host0')} own.test\n")
    rig.kill("host0")
    assert start_host(rig, seeds=["seed.test:7400"], listen="own.test:7400") is None
    job = start_job(rig)
    await_successor(rig)
    with open(names, "r+") as file:  # It is never empty.
        file.write(rig.ip("donor0"))
    wait_until(lambda: "seed.test:7400 now resolves" in rig.logs()["host0"])
    names.write_text("")
    for mib in 32, 40:
        settings.write_text(f"[host]\ncache = '{mib}M'\n")
        replace(rig)
        assert cache_mib(rig) == mib and job.ask("read") == 0
    assert "hangs" not in rig.logs()["host0"] and "going on without it" not in rig.logs()["host0"]
