#!/usr/bin/python3
"""Makes tables of run.py's lines. The rows of several files, as of several builds, are put together by spell."""

import argparse
import collections
import json
from pathlib import Path

OUTCOMES = ("of_calm_p99", "full_rate_after", "repaired_after", "repair_limit", "half_90_and_all_filled_after",
            "fill_limit")


def percent(share):
    return f"{share:.0%}"


MEASURES = {
    "Pages a second": lambda spell: f"{spell['pages_per_second']:,}",
    "Of the limit": lambda spell: percent(spell["of_limit"]),
    "Datagrams, over the least": lambda spell: spell["of_least_datagrams"],
    "Verdicts": lambda spell: sum(spell["verdicts"].values()),
    "Pages copied": lambda spell: f"{spell['pages_copied']:,}",
    "Miss p50, p99, ms": lambda spell: f"{spell['miss_p50_ms']}, {spell['miss_p99_ms']}",
    "Longest access, s": lambda spell: spell["longest_access"],
    "Links busy: in, out": lambda spell: ", ".join(percent(way["busy"]) for way in spell["links"].values()),
    "Their queues, ms": lambda spell: ", ".join(str(way["queue_ms"]) for way in spell["links"].values()),
    "Cores": lambda spell: f"{spell['processor']['busy']}{', a limit' * spell['processor']['was_a_limit']}",
    "Outcome": lambda spell: ", ".join(f"{key.replace('_', ' ')} {spell[key]}" for key in OUTCOMES if key in spell),
}


def show(heads, rows):
    for row in heads, ["---"] * len(heads), *rows:
        print("|", " | ".join(map(str, row)), "|")
    print()


def show_purposes(spells):
    """Each cell has datagrams a second, the part of the links' time that they ask for, and pages in a message."""
    def cell(volume):
        pages = f", {volume['pages'] / volume['messages']:.1f}" if volume["pages"] and volume["messages"] else ""
        return f"{volume['datagrams']:,.0f}, {percent(volume['of_links'])}{pages}"
    cells = collections.defaultdict(dict)
    for name, spell in spells:
        for way in "in", "out", "between":
            for purpose, volume in spell["purposes"].get(way, {}).items():
                cells[f"{way}: {purpose.replace('_', ' ')}"][name] = cell(volume)
    names = [name for name, _ in spells]
    show(["Purpose", *names],
         [[purpose, *(row.get(name, "") for name in names)] for purpose, row in sorted(cells.items())])


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", nargs="+", type=Path)
    parser.add_argument("--purposes", nargs="+", default=[], metavar="SPELL", help=show_purposes.__doc__)
    options = parser.parse_args()
    by_spell = collections.defaultdict(list)
    for file in options.files:
        for spell in map(json.loads, file.read_text().splitlines()):
            by_spell[spell["spell"]].append((spell["spell"] + f", {file.stem}" * (len(options.files) > 1), spell))
    show(["Spell", *MEASURES], [[name, *(measure(spell) for measure in MEASURES.values())]
                                for spells in by_spell.values() for name, spell in spells])
    if options.purposes:
        show_purposes([each for name in options.purposes for each in by_spell[name]])


if __name__ == "__main__":
    main()
