"""Temporary: attributes the slowest 1% of commits in $REMORA_TRACE to stages and handlers."""

import ast
import collections
import os
import re
import subprocess
import sys
from pathlib import Path

import numpy as np

HANDLER, SLEEP, APPEND, RECEIVE, DURABLE, ACK, COMMIT, SUBMIT, COMPLETE, DEMOTION = range(1, 11)
EVENT = np.dtype([("t", "i8"), ("kind", "u4"), ("detail", "u4"), ("value", "i8"), ("key", "u8")])
directory = Path(sys.argv[1])
marks, pids = ast.literal_eval((directory / "marks").read_text())
start_ns, end_ns = (int(marks[step] * 1e9) for step in sys.argv[2:4] or ("during", "after"))
threads, names = {}, {}
for host, pid in pids.items():
    for path in directory.glob(f"{pid}.io?"):
        events = np.fromfile(path, EVENT)
        events = events[(events["t"] >= start_ns) & (events["t"] < end_ns)]
        name = host[4:] + path.suffix
        threads[name] = {kind: np.sort(events[events["kind"] == kind], order="t")
                         for kind in range(1, 11)}
        text = subprocess.run(["c++filt", "--types"], text=True, capture_output=True,
                              input=Path(f"{path}.names").read_text()).stdout
        for line in text.splitlines():
            key, symbol = line.split(" ", 1)
            words = re.findall(r"[A-Z][a-z]\w+(?:::[a-z_]+)?|[a-z]+_[a-z_]+", re.sub(r"\d+", " ", symbol))
            names[name, int(key)] = ".".join([word for word in words if not word.startswith(
                ("Lifetime", "Callback", "Timer", "Tp"))][:2])[:38]
guest = np.fromfile(next(directory.glob("*.guest")), EVENT)
guest = guest[(guest["t"] >= start_ns) & (guest["t"] < end_ns)]
masks = os.environ.get("REMORA_VARIANTS", "0").split()


def select_variant(events, index):
    return events[((events["t"] >> 27) % len(masks) == index) & (events["t"] % (1 << 27) > 24e6)]


for index, mask in enumerate(masks):
    selected = select_variant(guest, index)
    writes, reads = (selected[selected["detail"] == detail] for detail in (1, 0))
    periods = writes["t"] >> 27
    typical = np.median([np.quantile(writes["value"][periods == period], .99) for period in np.unique(periods)])
    duration_ns = len(np.unique(periods)) * ((1 << 27) - 24e6)
    loads = {name: (1 - (sleeps := select_variant(t[SLEEP], index))["value"].sum() / duration_ns, len(sleeps) / duration_ns * 1e6)
             for name, t in threads.items() if len(t[HANDLER]["t"]) > (end_ns - start_ns) / 5e4}
    print(f"{mask:>4}: w", *(int(np.quantile(writes["value"], q) / 1e3) for q in (.5, .9, .99)), f"typ {typical / 1e3:.0f} r",
          *(int(np.quantile(reads["value"], q) / 1e3) for q in (.5, .99)),
          *(f"{name[0]}.{name[-1]}={100 * load:.0f}/{rate:.0f}k" for name, (load, rate) in loads.items() if load > .3))
if os.environ.get("BRIEF"):
    sys.exit()
for name, thread in threads.items():
    handlers, totals = thread[HANDLER], collections.Counter()
    if handlers["value"].sum() > .3 * (end_ns - start_ns):
        for key in np.unique(handlers["key"]):
            values = handlers["value"][handlers["key"] == key]
            totals[f"{names.get((name, int(key)))} {len(values) * 1e9 / (end_ns - start_ns):.0f}/s p99={np.quantile(values, .99) / 1e3:.0f}"] = values.sum()
        print(name, *(f"{key} {100 * value / (end_ns - start_ns):.1f}%;" for key, value in totals.most_common(12)))
keys, counts = np.unique(np.concatenate([t[APPEND]["key"] for t in threads.values()]), return_counts=True)
volume = keys[counts.argmax()]
for thread in threads.values():
    for kind in (APPEND, RECEIVE, DURABLE, ACK, COMMIT):
        thread[kind] = thread[kind][thread[kind]["key"] == volume]
    for kind in thread:
        thread[kind] = {field: np.ascontiguousarray(thread[kind][field]) for field in EVENT.names}
stores = {int(t[RECEIVE]["detail"][0]): name for name, t in threads.items() if len(t[RECEIVE]["t"])}
rows = []
for name, thread in threads.items():
    appends, commits = thread[APPEND], thread[COMMIT]
    indexes = np.searchsorted(commits["value"], appends["value"])
    valid = indexes < len(commits["t"])
    rows += [(end - begin, name, sequence, begin, end) for sequence, begin, end in zip(
        appends["value"][valid].tolist(), appends["t"][valid].tolist(), commits["t"][indexes[valid]].tolist())]
rows.sort()
print("commit p50/90/99/99.9", *(rows[int(len(rows) * q)][0] // 1000 for q in (.5, .9, .99, .999)))


def attribute_interval(name, begin, end, label, totals):
    for kind in (HANDLER, SLEEP):
        events = threads[name][kind]
        index = np.searchsorted(events["t"], begin)
        while index < len(events["t"]) and (first := events["t"][index] - events["value"][index]) < end:
            cause = "sleep" if kind == SLEEP else names.get((name, int(events["key"][index])), "?")
            totals[f"{label} {cause}"] += min(end, events["t"][index]) - max(begin, first)
            index += 1


for title, low, high in (("p45-55", .45, .55), ("p98.5-99.8", .985, .998)):
    sample = rows[int(len(rows) * low):int(len(rows) * high)]
    sample = sample[::max(len(sample) // 2000, 1)]
    stages, totals, critical = (collections.Counter() for _ in range(3))
    for _, name, sequence, begin, end in sample:
        acks = threads[name][ACK]
        member = stores.get(int(acks["detail"][np.searchsorted(acks["t"], end, "right") - 1]))
        try:
            received, durable = (threads[member][kind]["t"][np.searchsorted(
                threads[member][kind]["value"], sequence)] for kind in (RECEIVE, DURABLE))
        except (IndexError, KeyError):
            continue
        if not begin <= received <= durable <= end:
            critical["earlier"] += 1
            continue
        critical[f"{name}>{member}"] += 1
        stages.update(send=received - begin, store=durable - received, reply=end - durable)
        attribute_interval(member, begin, received, "send:m", totals)
        attribute_interval(name, begin, received, "send:o", totals)
        attribute_interval(member, received, durable, "store", totals)
        attribute_interval(name, durable, end, "reply:o", totals)
        attribute_interval(member, durable, end, "reply:m", totals)
    divisor = len(sample) * 1000
    print(title, *(f"{key}={value // divisor}" for key, value in stages.items()))
    if True:
        print(*(f"{key}:{100 * value // len(sample)}%" for key, value in critical.most_common(5)))
        print(*(f"{key}={value // divisor};" for key, value in totals.most_common(12)))
latencies, long_handlers = collections.defaultdict(list), collections.Counter()
for name, thread in threads.items():
    submits, completions = thread[SUBMIT], thread[COMPLETE]
    for key in np.unique(submits["key"]):
        selected = submits["key"] == key
        ends = np.append(completions["t"][completions["key"] == key], end_ns)
        durations = ends[np.searchsorted(ends, submits["t"][selected])] - submits["t"][selected]
        for detail in np.unique(submits["detail"][selected]):
            latencies[detail].append(durations[submits["detail"][selected] == detail])
    handlers = thread[HANDLER]
    for key, duration in zip(*(handlers[field][handlers["value"] > 200_000] for field in ("key", "value"))):
        long_handlers[names.get((name, int(key)), "?")] += duration
seconds = (end_ns - start_ns) / 1e9
print("disk n/s,p50,p99:", *(
    f"{'RWSyda'[detail % 8]}{'+' * int(detail // 8)} {len(values) / seconds:.0f},{np.median(values) / 1e3:.0f},{np.quantile(values, .99) / 1e3:.0f}"
    for detail, parts in sorted(latencies.items()) if len(values := np.concatenate(parts)) > 100 * seconds))
print(">200us ms/s:", *(f"{key}={value / seconds / 1e6:.1f}" for key, value in long_handlers.most_common(5)))
print("demotions", *(f"{name}={int(t[DEMOTION]['detail'].sum())}" for name, t in threads.items() if len(t[DEMOTION]["t"])))
