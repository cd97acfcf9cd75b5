"""What the network between hosts and donors carries with no farfence on it. All hosts measure at once, by TCP."""

import contextlib
import random
import socket
import socketserver
import statistics
import struct
import threading
import time
from concurrent.futures import ThreadPoolExecutor

PORT_OFFSET = 1000  # From a donor's own port.
SIZES = struct.Struct("!II")
BLOCK = 256 << 10
STREAMS = 4
PATIENCE = 5


class Answer(socketserver.StreamRequestHandler):
    disable_nagle_algorithm = True

    def handle(self):
        while header := self.rfile.read(SIZES.size):
            sent, wanted = SIZES.unpack(header)
            self.rfile.read(sent)
            self.wfile.write(bytes(wanted))


class Server(socketserver.ThreadingTCPServer):
    daemon_threads = allow_reuse_address = True
    request_queue_size = 1024


def beside(address):
    name, port = address.rsplit(":", 1)
    return name, int(port) + PORT_OFFSET


def serve(address):
    threading.Thread(target=Server(beside(address), Answer).serve_forever, daemon=True).start()


def exchanges(donor, sent, wanted, rest, until):
    """The seconds that each took."""
    times = []
    with contextlib.suppress(OSError), socket.create_connection(beside(donor), PATIENCE) as connection:
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        answers = connection.makefile("rb")
        while (began := time.time()) < until:
            connection.sendall(SIZES.pack(sent, wanted) + bytes(sent))
            answers.read(wanted)
            times.append(time.time() - began)
            time.sleep(rest)
    return times


def measure(donors, start, seconds):
    """The round trip of a page on idle links, and then this host's bytes a second each way, each for so long."""
    def everywhere(turn, *what):
        with ThreadPoolExecutor(STREAMS) as pool:
            return sum(pool.map(lambda donor: exchanges(donor, *what, start + turn * seconds),
                                random.choices(donors, k=STREAMS)), [])

    cuts = statistics.quantiles(everywhere(1, 0, 4096, 0.04) or [0, 0], n=100)
    return {"round_trip_p50_ms": cuts[49] * 1e3, "round_trip_p99_ms": cuts[98] * 1e3,
            "sent": len(everywhere(2, BLOCK, 1, 0)) * BLOCK / seconds,
            "received": len(everywhere(3, 0, BLOCK, 0)) * BLOCK / seconds}
