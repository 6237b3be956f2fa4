"""Records one machine every second, as lines of JSON.

    probe.py echo BIND HOST,...    answers UDP echoes, and times a hundred a second to the hosts
    probe.py sample WORD [URL]     the kernel's counters, those of the process whose first arguments are WORD, and its metrics
    probe.py sync FILE             times writes of 32 KiB with their syncs
"""
import glob, json, os, select, socket, struct, sys, time, urllib.request


def echo(bind, hosts):
    s = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    s.bind((bind, 7007))
    peers = [(socket.gethostbyname(h), 7007) for h in hosts.split(",")]
    due, sent, times = time.monotonic(), 0, []
    while True:
        if select.select([s], [], [], max(0, due - time.monotonic()))[0]:
            data, sender = s.recvfrom(64)
            reply, at = struct.unpack("?d", data)
            if reply:
                times.append(round((time.monotonic() - at) * 1e3, 2))
            else:
                s.sendto(struct.pack("?d", True, at), sender)
            continue
        s.sendto(struct.pack("?d", False, time.monotonic()), peers[sent % len(peers)])
        due, sent = time.monotonic() + 0.01, sent + 1
        if sent % 100 == 0:
            print(json.dumps({"t": time.time(), "ms": times}), flush=True)
            times = []


def read(path):
    try:
        with open(path) as f:
            return f.read()
    except OSError:
        return ""


def numbers(words):
    return [int(w) for w in words]


def sample(word, url=None):
    process, last = None, {}
    while True:
        time.sleep(1 - time.time() % 1)
        process = process or next((os.path.dirname(p) for p in glob.glob("/proc/[0-9]*/cmdline")
                                   if read(p).partition("\0")[2].replace("\0", " ").startswith(word)), None)
        snmp = [l.split() for l in read("/proc/net/snmp").splitlines()]
        row = {"t": time.time(), "cpu": numbers(read("/proc/stat").split()[1:9]), "cores": os.cpu_count(),
               "net": {l.split(":")[0].strip(): numbers(l.split(":")[1].split()) for l in read("/proc/net/dev").splitlines()[2:]},
               "disk": {w[2]: numbers(w[3:14]) for w in map(str.split, read("/proc/diskstats").splitlines()) if w[7] != "0"},
               "snmp": {n: int(v) for names, values in zip(snmp[::2], snmp[1::2]) for n, v in zip(names, values) if n == "RetransSegs" or names[0] == "Udp:" and n == "RcvbufErrors"}}
        if process and (stat := read(process + "/stat")):
            threads = [numbers(read(p).split()) for p in glob.glob(process + "/task/*/schedstat")]
            row["process"] = numbers(stat.rpartition(")")[2].split()[11:13]) + [sum(t[1] for t in threads if t)]
        if url:
            try:
                lines = urllib.request.urlopen(url, timeout=0.8).read().decode().splitlines()
                now = {k: float(v) for k, _, v in (l.rpartition(" ") for l in lines if l[0] != "#" and not l.startswith("grpc"))}
                row["metrics"], last = {k: v for k, v in now.items() if last.get(k) != v}, now
            except OSError:
                pass
        print(json.dumps(row), flush=True)


def sync(path):
    fd, times = os.open(path, os.O_CREAT | os.O_WRONLY), []
    os.write(fd, bytes(400 << 15))
    os.fsync(fd)
    time.sleep(1)
    for i in range(400):
        time.sleep(0.002)
        began = time.monotonic()
        os.pwrite(fd, bytes(32 << 10), i << 15)
        os.fdatasync(fd)
        times.append((time.monotonic() - began) * 1e3)
    os.remove(path)
    times.sort()
    print(f"sync: median {times[200]:.2f} ms, p99 {times[395]:.2f} ms")


globals()[sys.argv[1]](*sys.argv[2:])
