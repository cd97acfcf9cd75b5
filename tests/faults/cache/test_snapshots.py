"""A real store saves a heap that is four times its reservation."""

import redis

from local_cluster import MiB, execute, wait_until

KEYS = 200_000  # Of 200 bytes each, so a page holds many.


def test_a_snapshot_fetches_each_page_about_once_when_the_limit_is_the_reservation(make_rig, tmp_path):
    """It visits the keys at random. With only a window it missed for nearly each of them."""
    rig = make_rig(cache="128M")
    socket = rig.dir / "socket"
    server = rig.start(["redis-server", "--port", "0", "--unixsocket", socket, "--dir", tmp_path, "--save", "",
                        "--logfile", "log", "--enable-debug-command", "yes"],
                       name="store", reserve="16M", headroom="80M")
    wait_until(lambda: socket.exists() and "ready to accept" in (tmp_path / "log").read_text().lower())
    client = redis.Redis(unix_socket_path=str(socket))
    client.execute_command("DEBUG", "POPULATE", KEYS, "key", 200)
    rig.cli("set", "store", "--limit", "16M")
    wait_until(lambda: rig.partitions("store")[0]["resident_bytes"] < 17 * MiB)
    client.bgsave()

    def has_saved():
        assert client.get("key:7").startswith(b"value:7\0")
        assert all(each["pages_read"] < KEYS / 4 for each in rig.partitions("store") if each["pid"] != server.pid)
        return not client.info("persistence")["rdb_bgsave_in_progress"]

    wait_until(has_saved, 240, what="the snapshot")
    assert f"{KEYS} keys read" in execute(["redis-check-rdb", tmp_path / "dump.rdb"]).stdout
