"""Operators' keys are added and revoked on a running cluster."""

from local_cluster import farfence


def test_a_key_is_added_and_revoked_with_no_restart(make_cluster, tmp_path):
    apart = tmp_path / "operators"
    cluster = make_cluster(cache="16M", donor_size="64M", host_option=f"operators-file={apart}")
    common = cluster.dir / "run/operators"
    first = common.read_text()
    second = farfence("keygen", "--operator", tmp_path / "second.key").stdout
    as_second = f"--operator-key={tmp_path / 'second.key'}"

    def problems():
        return {problem["code"]: problem["what"] for problem in cluster.status()["problems"]}

    assert problems()["OPERATORS_DIFFER"].endswith(": host0")
    refusal = cluster.cli("drain", "donor0", as_second, check=False)
    assert refusal.returncode == 1 and second.strip() in refusal.stderr

    for file in (common, apart):
        file.write_text(first + second)
    assert problems() == {}
    cluster.cli("drain", "donor0", as_second)

    common.write_text(second)
    assert cluster.cli("drain", "donor0", "--cancel", check=False).returncode == 1
    assert cluster.node("donor0")["state"] == "draining"

    apart.write_text("# the night shift\nalice\n")
    assert f"{apart}:2: expected a public key" in problems()["OPERATORS_DIFFER"]
