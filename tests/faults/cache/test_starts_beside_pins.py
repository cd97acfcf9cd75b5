"""A run with a reservation starts or is refused, whatever its neighbours pin."""

import pytest

from fleets import holds_within
from tenants import Tenant


@pytest.mark.known_bug("busy-pinner-keeps-a-service-waiting", shows="neither started nor been refused",
                       depends_on_timing=True)
def test_a_service_does_not_wait_for_a_busy_job_with_pinned_pages(rig):
    """A job that pauses for 2 s, as on a busy machine, gets the service refused."""
    Tenant(rig, "job", "fill-pinned 40", "fill 16", "rewrite")
    service = rig.start(["true"], reserve="44M")
    assert holds_within(10, lambda: service.poll() is not None), "the service has neither started nor been refused"
    assert service.returncode in (0, 125)
