"""Donors that name no failure domain have their kernel's."""

from rig import Rig
from stores.test_misplaced_pages import RIGHT, writer
from runs import ask


class Containers(Rig):
    """The first two donors name no domain, and have host names of their own."""

    def command_of(self, name, **changes):
        words = super().command_of(name, **changes)
        if name not in ("donor0", "donor1"):
            return words
        flag = words.index("--failure-domain")
        return ["unshare", "--uts", "sh", "-c", 'hostname "$0" && exec "$@"', name, *words[:flag], *words[flag + 2:]]


def test_containers_on_one_machine_are_one_domain(own_network, make_cluster):
    rig = make_cluster(Containers, donors=4, donor_mib=128)
    program = writer(rig, 0, "1 1")
    first, second, *named = [donor["failure_domain"] for donor in rig.status()["donors"]]
    assert first == second and named == ["donor2", "donor3"]
    rig.restart("donor0", "donor1", empty=True)
    assert ask(program, "check") == RIGHT


def test_a_container_that_hides_its_kernel_must_name_its_domain(own_network, make_cluster):
    rig = make_cluster(Containers, donors=3, donor_mib=64)
    stand_in = rig.dir / "boot_id"
    stand_in.write_text("00000000-0000-0000-0000-000000000000\n")
    for donor in "donor0", "donor2":
        rig.wrap(donor, ["unshare", "--mount", "sh", "-c",
                         'mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"', stand_in])
        rig.restart(donor)
    assert rig.await_exit("donor0") == 2 and "failure-domain" in rig.logs()["donor0"].splitlines()[-1]
    rig.wait_for(lambda status: rig.entry(status, "donor2")["state"] == "up")
