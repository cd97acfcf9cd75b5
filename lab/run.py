#!/usr/bin/python3
"""run.py VARIANTS ARGUMENTS...: `bench full-host` with stamps. VARIANTS, such as -/a1/a1,b2, take turns every LAB_MS."""
import os, subprocess, sys, re
import numpy as np
REC = np.dtype([("kind", "i2"), ("cpu", "i2"), ("page", "u4"), ("t", "i8"), ("v", "i4", 12)])
def record(variants, arguments):
    path = f"/dev/shm/lab-{os.getpid()}"
    size = 12288 + 64 * (3 << 20) + 8192
    try:
        with open(path, "wb") as f: os.posix_fallocate(f.fileno(), 0, size)
        head = np.memmap(path, "i8", "r+", shape=1536)
        head[0], head[1] = int(float(os.environ.get("LAB_MS", 40)) * 2.6e6), len(variants)
        for i, v in enumerate(variants):
            for k, n in re.findall(r"([a-z])(\d+)", v): head[3 + 32 * i + ord(k) - 97] = int(n)
        out = subprocess.run(["build/bin/farfence", "bench", *os.environ.get("LAB_BENCH", "full-host --no-floor").split(), *arguments], env=dict(os.environ, LAB_FILE=path), capture_output=True, text=True)
        print(out.stdout.split("others p99\n")[-1].strip() or out.stderr[-500:])
        r = np.array(np.memmap(path, REC, "r", 12288, min(int(head[1024]), 3 << 20)))
    finally: os.unlink(path)
    return r[r["kind"] != 0]
def follow(a, b):
    """For each access, the first record in b of its page."""
    key = lambda r: (r["page"].astype("i8") & 0x3ff) << 44 | r["t"] & (1 << 44) - 1
    if len(b) == 0: return a, np.zeros(len(a), bool)
    b = b[np.argsort(key(b))]
    m = b[np.minimum(np.searchsorted(key(b), key(a) - 3000), len(b) - 1)]
    return m, (key(m) >= key(a) - 3000) & (key(m) < key(a) + a["v"][:, 0])
def report(r, variants, detail):
    K = {k: r[r["kind"] == k] for k in range(1, 11)}
    K[1] = K[1][np.isin(K[1]["v"][:, 5], K[6]["v"][:, 2])]
    for phase in np.unique(r["v"][:, 11] // 10000):
        times = K[6]["t"][K[6]["v"][:, 11] // 10000 == phase]
        for i, name in enumerate(variants):
            mine = lambda x: x[(x["v"][:, 11] // 100 == phase * 100 + i) & (x["v"][:, 11] % 100 >= 15)]
            a, q, b = mine(K[1]), mine(K[6]), mine(K[7])
            seconds = np.ptp(times) / 1e9 * len(q) / len(times)
            n, took = q["page"].sum(), a["v"][:, 0] / 1e3
            s = np.sort(took)[::-1]; p99 = s[min(int(n * .01), len(s) - 1)]
            (ask, o1), (don, o2), (rep, o3), (lift, o4) = (follow(a, K[k]) for k in (2, 3, 4, 5))
            write = a["v"][:, 1] == 1; ok = o1 & o2 & o3 & ~write
            at = lambda x, j=None: (x["t"] + (0 if j is None else x["v"][:, j]) - a["t"]) / 1e3
            out, back = ask["v"][:, 1] / 1e3 - 3.08 + at(don, 2) - at(don, 1), don["v"][:, 5] / 1e3 - 4.39 + at(rep, 2) - at(rep, 1)
            print(f"{'-ASK'[phase]} {name}: p99 {p99:.1f} p99.9 {s[int(n * .001)]:.0f} miss {np.median(took[ok]):.1f} query {np.percentile(q['v'][:, 1], 99) / 1e3:.0f} late {np.percentile(q['v'][:, 0], 99) / 1e3:.0f}"
                  + f" pollers {mine(K[10])['page'].mean():.1f}" + (f" link {out[ok].mean():.1f}+{back[ok].mean():.1f} GiB/s {b['page'].sum() / 262144 / seconds:.2f}" if phase > 1 else ""))
            if not detail or (i and detail == "first"): continue
            if len(bulk := mine(K[8])):
                both = np.concatenate([bulk, mine(K[4])]); length = np.where(both["kind"] == 8, both["page"] + 90, 4260) * .32
                start = both["t"] + both["v"][:, 1] - both["v"][:, 0] - length; free, waits = 0, []
                for j in np.argsort(start).tolist():
                    if j >= len(bulk): waits.append(max(free - start[j], 0))
                    free = max(free, start[j]) + length[j]
                print(f"   replayed {np.mean(waits) / 1e3:.1f} against {(at(rep, 2) - at(rep, 1))[ok].mean():.1f}; bulk read after {bulk['v'][:, 0].mean() / 1e3:.0f}, {bulk['page'].mean() / 4144:.1f} pages")
            top = took >= p99
            for what, m in ("read", o1 & ~write), ("write miss", o1 & write), ("first write", ~o1 & o4), ("other", ~o1 & ~o4):
                if m.any(): print(f"   {what}: {100 * m.sum() / n:.2f}% p50 {np.median(took[m]):.0f}, {100 * (m & top).sum() / top.sum():.0f}% of top;", end="")
            print(f" lift {np.median(K[5]['v'][:, 0]) / 1e3 if len(K[5]) else 0:.1f} nudged {ask['v'][ok, 3].mean():.3f} handler {(a['v'][ok, 2] > 0).mean():.3f}")
            mapped, entered = at(rep, 6), a["v"][:, 2] / 1e3
            steps = dict(notice=at(ask), enter=at(ask, 4) - at(ask), decide=at(ask, 0) - at(ask, 4), send=at(don) - at(ask, 0), dread=at(don, 0) - at(don), qout=out, dlate=at(don, 3) - at(don, 2), donor=at(don, 4) - at(don, 3),
                dsend=at(rep) - at(don, 4), hread=at(rep, 0) - at(rep), qback=back, hlate=at(rep, 3) - at(rep, 2), open=at(rep, 4) - at(rep, 3), claim=at(rep, 5) - at(rep, 4), map=mapped - at(rep, 5), resume=took - mapped, total=took, signal=entered, siglate=np.maximum(entered - mapped, 0), ret=np.where(entered > 0, took - a["v"][:, 3] / 1e3, 0))
            print("   band  " + "".join(f"{k:>8}" for k in steps))
            for lo, hi in (20, 40), (65, 80), (85, 95), (98, 99.8):
                m = ok & (took >= np.percentile(took[ok], lo)) & (took <= np.percentile(took[ok], hi))
                print(f"   {lo}-{hi:.0f} " + "".join(f"{v[m].mean():8.1f}" for v in steps.values()))
if __name__ == "__main__":
    variants = sys.argv[1].split("/")
    r = record(variants, sys.argv[2:])
    if "LAB_SAVE" in os.environ: np.save(os.environ["LAB_SAVE"], r)
    if (r["kind"] == 1).any() and "LAB_QUIET" not in os.environ: report(r, variants, os.environ.get("LAB_DETAIL"))
