"""A node whose key file does not open hides nothing of itself, or of the others. A FIFO stands in for that file."""

import os
import urllib.request

from local_cluster import FARFENCE, wait_until
from record import PATIENCE


def test_the_metrics_come_beside_a_stuck_key_file(make_rig):
    rig = make_rig(donors=3)
    key = rig.dir / "own.key"
    os.link(rig.dir / "key", key)
    rig.configure("donor0", key_file=key)
    rig.kill("donor0")
    rig.revive("donor0")
    os.mkfifo(rig.dir / "fifo")
    os.rename(rig.dir / "fifo", key)
    url = rig.spawn([FARFENCE, "metrics", *rig._fleet_flags()]).stdout.readline().split()[-1]

    def reports_it():
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url, timeout=PATIENCE) as page:
            text = page.read().decode()
        return 'farfence_donor_up{donor="donor0"} 1' in text and 'code="KEYS_DIFFER"' in text

    wait_until(reports_it, PATIENCE)
    rig.wait_for(lambda status: "own.key does not end" in rig.entry(status, "donor0").get("cluster_keys_error", ""))
