"""Turns what run.sh left in some folders into figures: figures.py seconds|tables FOLDER..."""
import collections, datetime, glob, json, lzma, os, re, sys

files = {os.path.basename(p)[:-3]: p for d in sys.argv[2:] for p in glob.glob(d + "/*.xz")}
machines = sorted({n.split(".")[0] for n in files}, key=lambda m: (m[0] != "r", m))
replicas = [m for m in machines if m[0] == "r"]
generators = [m for m in machines if m[0] == "g"]


def lines(name):
    return lzma.open(files[name], "rt").read().splitlines()


def quantile(values, q):
    return sorted(values)[int(q * (len(values) - 1))] if values else float("nan")


samples = {m: [json.loads(l) for l in lines(m + ".samples")] for m in machines}
echoes = {m: [json.loads(l) for l in lines(m + ".echo")] for m in machines}
# A generator prints a line as each second of the load ends.
clock, second = next(l.split()[:2] for l in lines("generator1.log") if re.match(r"\S+ +\d+ +\d+ +\d+ ", l))
day = datetime.datetime.fromtimestamp(samples["generator1"][0]["t"], datetime.UTC).date()
start = datetime.datetime.fromisoformat(f"{day}T{clock}+00:00").timestamp() - int(second) + 0.5
for rows in samples.values():
    known = {}
    for row in rows:
        row["metrics"] = known = {**known, **row.get("metrics", {})}


def ends(m, a, b):
    return [min(samples[m], key=lambda r: abs(r["t"] - start - t)) for t in (a, b)]


def usage(m, a, b):
    """Cores, thousands of packets and MB a second."""
    x, y = ends(m, a, b)
    took = y["t"] - x["t"] or 1e9
    user, nice, system, idle, iowait, irq, soft, steal = ((q - p) / 100 / took for p, q in zip(x["cpu"], y["cpu"]))
    own = [(q - p) / took for p, q in zip(x.get("process", [0] * 3), y.get("process", [0] * 3))]
    device = max((d for d in y["net"] if d != "lo"), key=lambda d: y["net"][d][1] + y["net"][d][9])
    net = [(q - p) / took for p, q in zip(x["net"][device], y["net"][device])]
    disk = [(q - p) / took for p, q in zip(x["disk"]["vda"], y["disk"]["vda"])]
    echo = [ms for e in echoes[m] if a < e["t"] - start <= b + 0.1 for ms in e["ms"]]
    return {"user": own[0] / 100, "kernel": own[1] / 100, "runqueue": max(0, own[2] / 1e9),
            "other": user + nice + system + irq + soft - (own[0] + own[1]) / 100, "iowait": iowait, "idle": idle, "stolen": steal,
            "kpackets": (net[1] + net[9]) / 1e3, "drops": net[3] + net[11], "resent": (y["snmp"]["RetransSegs"] - x["snmp"]["RetransSegs"]) / took,
            "out MB": net[8] / 1e6, "disk MB": (disk[2] + disk[6]) * 512 / 1e6, "disk busy": disk[9] / 1e3,
            "echo p50": quantile(echo, .5), "echo p99": quantile(echo, .99)}


def printed(g):
    return {int(w[1]): w[2:6] for w in map(str.split, lines(g + ".log")) if len(w) > 5 and w[1].isdigit()}


def seconds():
    logs = [printed(g) for g in generators]
    print("second answered failed | generators' p50/p99 | replicas, then generators: stolen cores | echo p99 | disk MB | kpackets")
    for t in sorted(logs[0]):
        rows, u = [l.get(t, "0 0 - -".split()) for l in logs], [usage(m, t - 1, t) for m in machines]
        print(f"{t:3} {sum(int(r[0]) for r in rows):6} {sum(int(r[1]) for r in rows):5} |", *(f"{r[2]}/{r[3]}" for r in rows),
              "|", *(f"{x['stolen']:.1f}" for x in u), "|", *(f"{x['echo p99']:.0f}" for x in u),
              "|", *(f"{x['disk MB']:.0f}" for x in u[:len(replicas)]), "|", *(f"{x['kpackets']:.0f}" for x in u))


def metric():
    """METRIC is a pattern. Each replica's sum of the series that match, every second, divided by UNIT."""
    for t in sorted(printed(generators[0])):
        print(t, *(f"{sum(v for k, v in ends(m, t, t)[0]['metrics'].items() if re.search(os.environ['METRIC'], k)) / float(os.environ['UNIT']):g}" for m in replicas))


def returns():
    """For each fault's victim, the seconds after its end until it was as near to the newest entry as a second's samples can tell."""
    def applied(m, t):
        return ends(m, t, t)[0]["metrics"]["etcd_server_proposals_applied_total"]
    for m in replicas:
        for kind, at in re.findall(r"lab: \+ (.*), at (\d+)", "\n".join(lines(m + ".log"))):
            end = int(at) + 12
            back = next((t for t in range(end, 147) if applied(m, t) >= max(applied(other, t - 1) for other in replicas)), None)
            print(at, m, kind, "not by the end" if back is None else back - end, f"disk {usage(m, end, max(back or 146, end + 1))['disk MB']:.0f} MB/s")


def table(head, rows):
    for row in [head, ["--:"] * len(head)] + rows:
        print("|", " | ".join(f"{c:.2f}" if isinstance(c, float) and c < 3 else f"{c:.1f}" if isinstance(c, float) else str(c) for c in row), "|")
    print()


def inside(spans):
    """A sample of the calls that were due, as the generators saw them."""
    calls = [(int(w[4]), w[2], *(int(v) / 1e3 for v in w[5:10])) for g in generators for w in map(str.split, lines(g + ".calls"))
             if w[0] == "sample" and w[3] == "true" and w[2] != "counter" and any(a <= int(w[1]) / 1e3 < b for a, b in spans)]
    parts = {"due to called": lambda c: c[2], "to first copy": lambda c: c[3] - c[2], "to last copy": lambda c: c[4] - c[3],
             "to answer read": lambda c: c[5] - c[4], "to return": lambda c: c[6] - c[5], "whole": lambda c: c[6], "copies": lambda c: float(c[0])}
    calls = sorted((c for c in calls if c[3] >= 0 <= c[5]), key=lambda c: c[6])
    slowest = calls[-len(calls) // 100:]
    for kind in "get", "put":
        parts[kind] = lambda c, kind=kind: c[6] if c[1] == kind else None
    rows = [[name, quantile(v := [x for c in calls if (x := f(c)) is not None], .5), quantile(v, .99),
             sum(v := [x for c in slowest if (x := f(c)) is not None]) / max(1, len(v))] for name, f in parts.items()]
    table([f"{len(calls)} calls", "median", "p99", "mean in the slowest 1%"], rows)


def stages(spans):
    """The replicas' histograms, with the quantiles interpolated."""
    total = collections.Counter()
    for x, y in (ends(m, *span) for m in replicas for span in spans):
        total.update({k: v - x["metrics"].get(k, 0) for k, v in y["metrics"].items() if k.startswith("steadyhand_call_")})
    buckets = collections.defaultdict(list)
    for key, count in total.items():
        if found := re.search(r'bucket{kind="(write|read)",(?:stage="(\w+)",)?le="([\d.]+)', key):
            buckets[found[2] or "whole", found[1]].append((float(found[3]) * 1e3, count))

    def at(q, counts):
        low, below = 0, 0
        for high, count in sorted(counts):
            if count >= q * max(counts)[1] and count > below:
                return low + (high - low) * (q * max(counts)[1] - below) / (count - below)
            low, below = high, count
    names = "client socket frontend pause election leader sync quorum apply answer whole".split()
    table(["stage", "write median", "p99", "read median", "p99"], [[n] + [at(q, buckets[n, k]) for k in ("write", "read") for q in (.5, .99)] for n in names])


def tables():
    """PHASES is like healthy=3-20;fault=20-32,42-54."""
    for phase in os.environ["PHASES"].split(";"):
        spans = [tuple(map(int, s.split("-"))) for s in phase.split("=")[1].split(",")]
        print("###", phase, "\n")
        used = {m: [usage(m, *span) for span in spans] for m in machines}
        columns = list(used[machines[0]][0])
        table(["machine"] + columns, [[m] + [sum(u[c] for u in used[m]) / len(spans) for c in columns] for m in machines])
        if not os.environ.get("BRIEF"):
            inside(spans)
            stages(spans)


globals()[sys.argv[1]]()
