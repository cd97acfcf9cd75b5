"""A program that commits GiBs, and writes a word in every 64 MiB. It obeys lines, and answers each with one."""

import mmap
import os
import sys

SPACING = (64 << 20) + 4096


class Area:
    def __init__(self, gib: int) -> None:
        self.memory = mmap.mmap(-1, gib << 30, flags=mmap.MAP_PRIVATE)
        self.rounds = 0

    def places(self, round_number: int) -> range:
        """Each round has extents of its own, until all have been used."""
        return range((round_number % 16) << 22, len(self.memory) - 8, SPACING)

    def write(self) -> None:
        for place in self.places(self.rounds):
            self.memory[place:place + 8] = (place + 1).to_bytes(8)
        self.rounds += 1

    def check(self) -> None:
        for round_number in range(min(self.rounds + 1, 16)):
            for place in self.places(round_number):
                expected = place + 1 if round_number < self.rounds else 0
                assert self.memory[place:place + 8] == expected.to_bytes(8), f"wrong word at {place}"


def fork_and_write(areas: list[Area]) -> None:
    """Each side writes extents that were never written before, and must not see the other's words."""
    child = os.fork()
    for area in areas:
        area.check()
        if child == 0:
            area.memory[4096:4104] = b"childish"
        area.write()
        area.check()
    if child == 0:
        os._exit(0)
    assert os.waitpid(child, 0)[1] == 0
    assert all(area.memory[4096:4104] == bytes(8) for area in areas)


def obey(areas: list[Area], verb: str, *words: str) -> None:
    if verb == "map":
        areas.append(Area(int(words[0])))
    elif verb == "unmap":
        areas.pop().memory.close()
    elif verb == "fork":
        fork_and_write(areas)
    else:
        for area in areas:
            getattr(area, verb)()


def main() -> None:
    areas: list[Area] = []
    for line in sys.stdin:
        try:
            for command in line.split(","):
                obey(areas, *command.split())
            print("ok", flush=True)
        except OSError as error:
            print(error.strerror, flush=True)


if __name__ == "__main__":
    main()
