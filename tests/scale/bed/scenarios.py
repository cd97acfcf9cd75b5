"""Each scenario gets a new fleet, whose programs have yet to fill their memory. It yields its spells, with names."""

import time

from check import has_two_copies
from limits import NOTICE
from spell import Spell, ratio

HALF_LOAD = 0.5


def measure(fleet, lengths=1):
    time.sleep(fleet.terms.settle)
    spell = Spell(fleet)
    time.sleep(lengths * fleet.terms.seconds)
    return spell.end()


def warm_up(fleet, load, **path):
    """The load rises step by step, so that nodes can find out that their links have slowed."""
    fleet.slow_links(**path)
    for step in 0.15, 0.2, 0.3, 0.4, HALF_LOAD:
        fleet.offer(step)
        time.sleep(fleet.terms.settle / 3)
    fleet.offer(load)


def begin(fleet, load, **path):
    fleet.fill_gently()
    warm_up(fleet, load, **path)


def recovery(fleet, usual):
    """Watches until the jobs have had 90% of their usual pace for three seconds on end."""
    spell, jobs, paces = Spell(fleet), fleet.kinds != "service", []
    while len(paces) < fleet.terms.patience and not (recovered := len(paces) >= 3 and min(paces[-3:]) >= 0.9):
        before, began = fleet.board["visits"][jobs].sum(), time.monotonic()
        time.sleep(1)
        pace = (fleet.board["visits"][jobs].sum() - before) / (time.monotonic() - began)
        paces.append(round(float(pace) / max(usual["jobs_visits_per_second"], 1), 2))
    return spell.end() | {"full_rate_after": len(paces) - 3 if recovered else None, "of_usual_pace": paces}


def loads(fleet):
    """Half of what the links pass, then each of --loads, and half again. The last is held, as storms take time."""
    begin(fleet, HALF_LOAD)
    yield f"load {HALF_LOAD}", (calm := measure(fleet))
    steps = [(f"load {load:g}", load, 1) for load in fleet.terms.loads]
    for name, load, lengths in *steps, (f"{steps[-1][0]}, held", steps[-1][1], 2):
        fleet.offer(load)
        figures = measure(fleet, lengths)
        p99 = figures["miss_p99_ms"]
        yield name, figures | {"of_calm_p99": p99 and ratio(p99, calm["miss_p99_ms"], 1)}
    fleet.offer(HALF_LOAD)
    yield "the load ends", recovery(fleet, calm)


def death(fleet, victims):
    """The limit is the time to notice, and then the dead donors' pages over all of the others' links."""
    fleet.fill_gently()
    status = fleet.status_of_all_donors()
    share = sum(fleet.entry(status, name)["committed_bytes"] for name in victims) / status["committed_bytes"]
    pages = share * 2 * len(fleet.kinds) * 256 * fleet.terms.mib
    warm_up(fleet, fleet.terms.death_load)
    time.sleep(2 * fleet.terms.settle)
    died = time.monotonic()
    fleet.kill(*victims)
    spell, limit = Spell(fleet), NOTICE + pages / fleet.link.one_way_rate(fleet.links())
    deadline = died + max(fleet.terms.patience, 3 * limit)
    time.sleep(NOTICE)
    while not has_two_copies(status := fleet.status()) and time.monotonic() < deadline:
        time.sleep(0.5)
    repaired = round(time.monotonic() - died, 1) if has_two_copies(status) else None
    return spell.end() | {"repaired_after": repaired, "repair_limit": round(limit, 1), "pages_to_repair": round(pages),
                          "single_copy_bytes": status["single_copy_bytes"]}


def donor_death(fleet):
    """Under --death-load."""
    yield "a donor dies", death(fleet, fleet.donors[-1:])


def rack_death(fleet):
    """Likewise."""
    yield "a rack dies", death(fleet, fleet.last_rack)


def congestion(fleet):
    """The donors' links fall to a fifth for a time."""
    begin(fleet, fleet.terms.sweep_load)
    yield "before", (usual := measure(fleet))
    for donor in fleet.donors:
        fleet.set_speed(donor, 0.2)
    yield "congested", measure(fleet)
    fleet.slow_links()
    yield "the congestion ends", recovery(fleet, usual)


def round_trips(fleet):
    """Each of --round-trips-ms, between hosts and donors, besides the packets' time on the links."""
    begin(fleet, fleet.terms.sweep_load, delay_us=0)
    for ms in fleet.terms.round_trips_ms:
        fleet.slow_hosts(delay_us=round(500 * ms))
        yield f"round trip {ms:g} ms", measure(fleet)


def pauses(fleet):
    """Every link stands still for a tenth of the time, for 8 ms on average. The limit does not allow for that."""
    begin(fleet, fleet.terms.sweep_load, pause_us=16_000)
    yield "pauses", measure(fleet)


def weak_donors(fleet):
    """Two donors' links pass a quarter of the others'. The limit is that of a fleet which spreads its work to suit."""
    begin(fleet, fleet.terms.sweep_load)
    for donor in fleet.donors[:2]:
        fleet.set_speed(donor, 0.25)
    yield "two weak donors", measure(fleet)


def late_donor(fleet):
    """One donor's answers take 450 ms longer."""
    begin(fleet, fleet.terms.sweep_load)
    fleet.set_speed(fleet.donors[0], delay_us=225_000)
    yield "a late donor", measure(fleet)


def cold_fill(fleet):
    """A third of the programs fill their memory at once. The limit is that of the donors' incoming links."""
    fleet.slow_links()
    seats = len(fleet.kinds) // 3
    spell, began, marks = Spell(fleet), time.monotonic(), dict.fromkeys((0.5, 0.9, 1))
    while marks[1] is None and time.monotonic() - began < 2 * fleet.terms.patience:
        filled = fleet.fill(seats, seats) / seats
        marks |= {mark: round(time.monotonic() - began, 1) for mark in marks if marks[mark] is None and filled >= mark}
        time.sleep(0.1)
    pages = 2 * seats * 256 * (fleet.terms.mib - fleet.terms.cache_mib)
    yield "cold fill", spell.end() | {"half_90_and_all_filled_after": list(marks.values()),
                                      "fill_limit": round(pages / fleet.link.one_way_rate(fleet.links()), 1)}


SCENARIOS = {scenario.__name__.replace("_", "-"): scenario for scenario in (
    loads, donor_death, rack_death, congestion, round_trips, pauses, weak_donors, late_donor, cold_fill)}
