"""For tests that lose pages by restarting every donor."""

from local_cluster import wait_until


def give_up_unknown_donors(cluster):
    """Returns once a host has called pages lost. The command counts only for the starts that a host has heard of."""
    def has_a_verdict():
        cluster.cli("forget", "unknown-donors", "--force", check=False)
        return any(host.get("lost_bytes") or host.get("lost_bytes_total") for host in cluster.status()["hosts"])

    wait_until(has_a_verdict, 60, what="pages to be called lost")
