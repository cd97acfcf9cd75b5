"""A program that waits for a page in `write` holds its pipe's lock. The host daemon may log to that pipe."""

from pathlib import Path

from local_cluster import MiB, wait_until, waits_for_a_page

WRITER = """import os
text = b"#" * (32 << 20)
print("ready", flush=True)
os.read(0, 1)
os.write(1, text)"""


def test_a_daemon_that_starts_meanwhile_serves_it(make_cluster, tmp_path):
    cluster = make_cluster(cache="16M", donor_size="1G")
    daemon = Path(f"/proc/{cluster.pid('host0')}/cmdline").read_text().split("\0")[:-1]
    program = cluster.start(["/usr/bin/python3", "-c", WRITER])
    assert program.stdout.readline() == "ready\n"
    with open(f"/proc/{program.pid}/fd/1", "w") as pipe, open(tmp_path / "log", "w") as log:
        print(file=program.stdin, flush=True)
        wait_until(lambda: "pipe_write" in Path(f"/proc/{program.pid}/wchan").read_text())
        cluster.kill("host0")
        cluster.spawn(["cat"], stdin=program.stdout, stdout=log)
        wait_until(lambda: waits_for_a_page(program.pid))
        cluster.spawn(daemon, stdout=pipe, stderr=pipe)
    assert program.wait(timeout=60) == 0
    wait_until(lambda: "took over 1" in (tmp_path / "log").read_text())
    wait_until(lambda: (tmp_path / "log").read_text().count("#") == 32 * MiB)
