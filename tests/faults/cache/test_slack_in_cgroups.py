"""Cache that nobody has asked for leaves room in its cgroup for what starts there next."""

from runs import ask
from tenants import TENANT, Tenant, assert_comes_to, make_cgroup

__all__ = ["make_cgroup"]


def test_a_tool_may_start_beside_a_service_that_has_no_limit(make_cgroup, make_rig):
    """The service is larger than their cgroup, and the link is too slow for its pages to make way."""
    cgroup, rig = make_cgroup(256), make_rig(cache="512M", link="1Gbit")
    service = Tenant(rig, "service", "fill 400", "serve", cgroup=cgroup, **{"class": "latency"})
    assert_comes_to(service.mib, 80)
    answer = ask(rig.spawn([TENANT], preexec_fn=cgroup.enter), "fill-local 96")
    assert (answer, cgroup.kills()) == ("0", 0)


def test_a_run_that_states_its_limit_may_fill_more(make_cgroup, make_rig):
    cgroup, rig = make_cgroup(256), make_rig(cache="512M")
    assert_comes_to(Tenant(rig, "service", "fill 400", "serve", cgroup=cgroup, limit="192M").mib, 170)
