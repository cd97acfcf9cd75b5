"""What a link can carry at best, when every message is whole and nothing else is sent."""

import dataclasses
import math

import numpy as np

WHOLE = 15  # Pages in a message.
HEAD, ITEM, PAGE = 40, 24, 4120  # Bytes. See src/wire/pages.h.
AROUND_A_PIECE = 100  # The envelope, and the headers of IP and UDP.
NOTICE = 3  # Seconds, before a silent donor counts as down.


@dataclasses.dataclass(frozen=True)
class Link:
    mbit: int
    packet_us: int
    mtu: int

    def times(self, factor):
        return Link(round(self.mbit * factor), round(self.packet_us / factor), self.mtu)

    def seconds(self, datagrams, size):
        return (datagrams * self.packet_us + 8 * size / self.mbit) / 1e6

    def datagrams(self, size):
        return math.ceil(size / (self.mtu - AROUND_A_PIECE))

    def exchange(self, pages):
        """For each page of a message of so many: seconds of the pages' way, seconds of the other, and datagrams."""
        sizes = HEAD + pages * (ITEM + PAGE), HEAD + pages * ITEM
        counts = [self.datagrams(size) for size in sizes]
        there, back = (self.seconds(count, size + count * AROUND_A_PIECE) for count, size in zip(counts, sizes))
        return there / pages, back / pages, sum(counts) / pages

    def least_datagrams(self, bulk_pages, misses):
        """A service's miss is a page by itself."""
        return bulk_pages * self.exchange(WHOLE)[2] + misses * self.exchange(1)[2]

    def bulk_rates(self, links, misses):
        """The pages that are stored and fetched in a second, if they fill so many links both ways, beside misses."""
        there, back, _ = self.exchange(WHOLE)
        miss_there, miss_back, _ = self.exchange(1)
        left = [links - misses * miss_back, links - misses * miss_there]
        return np.linalg.solve([[there, back], [back, there]], left)

    def one_way_rate(self, links):
        return links / self.exchange(WHOLE)[0]
