"""Draws docs/images/gate.svg: python3 gate-p99.py <gate-p99.txt >../../docs/images/gate.svg

Each line of the input is a run's name, a colon, and the p99 of each second from second 3, in ms.
N stands for a second in which over 1% of the commands failed.
"""
import math
import sys

LEFT, RIGHT, TOP, BOTTOM, FAILED = 70, 860, 92, 330, 66
FAULTS = [(13, "slow syncs on both"), (43, "leader starved, follower lossy"), (73, "leader lossy, follower starved")]
STYLES = {
    "gate": ("#1565c0", 0.55, "Steadyhand, 60,000 a second (every run)"),
    "etcd": ("#c62828", 1, "etcd, 60,000 a second"),
    "etcd5": ("#ef8f00", 1, "etcd, 5,000 a second, fewer keys"),
}


def x(second):
    return round(LEFT + (RIGHT - LEFT) * second / 88, 1)


def y(ms):
    if ms == "N":
        return FAILED
    return round(BOTTOM - (BOTTOM - TOP) * math.log10(float(ms) / 10) / 3, 1)


def text(at_x, at_y, words, anchor="middle", colour="#333"):
    print(f'<text x="{at_x}" y="{at_y}" text-anchor="{anchor}" fill="{colour}">{words}</text>')


print('<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 890 375" font-family="sans-serif" font-size="13">')
print('<rect width="890" height="375" fill="#fff"/>')
for start, name in FAULTS:
    print(f'<rect x="{x(start)}" y="{FAILED - 10}" width="{x(12) - x(0):.1f}" height="{BOTTOM - FAILED + 10}" fill="#ececec"/>')
    text(x(start + 6), FAILED - 16, name)
for ms, name in [(10, "10 ms"), (25, "25 ms"), (100, "100 ms"), (1000, "1 s"), (10000, "10 s"), ("N", "failed")]:
    print(f'<path d="M{LEFT} {y(ms)}H{RIGHT}" stroke="#ccc"/>')
    text(LEFT - 8, y(ms) + 4, name, "end")
for second in range(0, 88, 10):
    text(x(second), BOTTOM + 18, second)
text(x(44), BOTTOM + 37, "seconds")
text(LEFT - 8, FAILED - 16, "p99", "end")
named = []
for line in sys.stdin:
    name, figures = line.split(":")
    colour, opacity, label = STYLES[name.split()[0]]
    lift = 4 * (name == "etcd")  # so that both of its failing runs show
    points = " ".join(f"{x(i + 3.5):.0f},{y(ms) - lift:.0f}" for i, ms in enumerate(figures.split()))
    print(f'<polyline points="{points}" fill="none" stroke="{colour}" stroke-opacity="{opacity}" stroke-width="1.4"/>')
    if label not in named:
        text((LEFT, 400, 610)[len(named)], 20, "— " + label, "start", colour)
        named.append(label)
print("</svg>")
