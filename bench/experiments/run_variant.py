"""Temporary: each call prints the next page of output, and runs the next variant if there is none.

An argument is `NAME=VALUE ... [--option ...]`. PERF=1 profiles the drain.
"""
import json, os, re, shlex, subprocess, sys, time, collections
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
STATE = Path("/tmp/variant_state.json")
state = json.loads(STATE.read_text()) if STATE.exists() else {"index": 0, "pages": [], "start": time.time()}


def run_shell(command):
    return subprocess.run(command, shell=True, capture_output=True, text=True).stdout


def format_profile():
    samples = collections.defaultdict(list)
    for block in run_shell("perf script -i /tmp/perf.data -F comm,tid,ip,sym --no-inline").split("\n\n"):
        lines = block.strip().splitlines()
        if len(lines) > 1:
            samples[" ".join(lines[0].split())].append([line.split(None, 1)[-1].replace("remora::", "").replace("(anonymous namespace)::", "")[:30] for line in lines[1:]])
    ranked = sorted((key for key in samples if key.startswith("io")), key=lambda key: -len(samples[key]))
    pages = []
    for key in ranked[:1] + ranked[2:3]:
        stacks = samples[key]
        total = collections.Counter(symbol for stack in stacks for symbol in set(stack))
        leaf = collections.Counter(stack[0] for stack in stacks)
        pages.append(f"{key} n={len(stacks)} self: " + " ".join(f"{s}={100*n/len(stacks):.1f}" for s, n in leaf.most_common(70)))
        pages.append(f"{key} total: " + " ".join(f"{s}={100*n/len(stacks):.0f}" for s, n in total.most_common(90)))
    return [page[:1950] for page in pages]


def run_variant(variant):
    words = shlex.split(variant)
    if words[0] == "LINKS":
        steal = lambda: int(open("/proc/stat").readline().split()[8]) / 100
        start_steal, start = steal(), time.time()
        log = run_shell(f"cd {ROOT}; {' '.join('T_' + w for w in words[1:])} timeout 70 /usr/bin/python3 -m bench.bad_links --output-directory /tmp/links --repetitions 1 --rows lossy-writes,partition 2>&1 >/dev/null")
        return [f"[{variant}] {time.time() - start:.0f}s steal={steal() - start_steal:.2f}s " + re.sub(r"`.*`: |\s*\n\s*", ";", log)[-850:] + "\n"]
    step_times = {}
    settings = {"T_" + w.split("=")[0]: w.split("=")[1] for w in words if re.match(r"[A-Z_]+=", w)}
    output = Path(f"/tmp/variant{state['index']}")
    start = time.time()
    process = subprocess.Popen(["/usr/bin/python3", "-m", "bench.real", "--output-directory", output, "--repetitions", "1", "--scale", "0.35", "--copy-timeout", "60",
                                *(w for w in words if not re.match(r"[A-Z_]+=", w))], cwd=ROOT, env=os.environ | settings,
                               stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
    log, perf = "", None
    for line in process.stderr:
        log += line
        if match := re.search(r"step `(.*)`", line):
            step_times[match[1]] = time.time()
        if "T_PERF" in settings and "step `during`" in line:
            perf = subprocess.Popen("sleep 3; perf record -a -g -F 1500 -o /tmp/perf.data sleep 2", shell=True, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    text = f"[{variant}] {time.time() - start:.0f}s rc={process.wait()}\n"
    try:
        report = json.loads(next(output.glob("build0*real.json")).read_text())
        for name, phase in report["phases"].items():
            text += name + " " + " ".join(f"{guest[:3]}.{kind[0]}=" + "/".join(f"{values[kind].get(k) or 0:.0f}" for k in ("p50_us", "p99_us", "p999_us", "max_us"))
                                          for guest, values in list(phase["guests"].items())[:2] for kind in ("write", "read")) + "\n"
        for label, value in re.findall(r"^  `real`: (.*): (\S+)$", log, re.M):
            if match := re.search(r"floor(?=, write p99)|all relo|CPU per|steal|over 1 ms|in the store|all daemons during", label):
                text += f"{match[0][-5:]}={value} "
        rows = [[c.strip() for c in row.split("|")[1:-1]] for row in next(output.glob("*.threads.md")).read_text().splitlines()[2:]]
        text += "\n" + "; ".join(f"{r[0][0]}{r[0].split()[1][0]} {r[1][:9]} {r[2][1:]} {r[4]}" for r in rows if float(r[2]) > 0.25 and r[0][:8] != "member b") + "\n"
        for path in sorted(output.glob("*.logs/host*")):
            totals, counts = collections.Counter(), collections.Counter()
            for when, total, count, name in re.findall(r"TRACE (\d+) (\d+) (\d+) (.*)", path.read_text()):
                if step_times["during"] + 3 < int(when) < step_times["after"]:
                    name = " ".join(re.findall(r"\w+::\w+(?=\()", name)[-2:])[:60] or name[-30:]
                    totals[name] += int(total)
                    counts[name] += int(count)
            if totals:
                seconds = step_times["after"] - step_times["during"] - 3
                text += f"{path.stem} " + "; ".join(f"{name} {counts[name] / seconds:.0f}/s x{total // counts[name]}" for name, total in totals.most_common(6)) + "\n"
    except Exception as error:
        text += repr(error) + log[-1200:]
    pages = [text[offset:offset + 1950] for offset in range(0, len(text), 1950)]
    if perf:
        perf.wait()
        pages += format_profile()
    return pages


deadline, *variants = sys.argv[1:]
while sum(map(len, state["pages"])) < 1000 and state["index"] < len(variants) and time.strftime("%H:%M:%S", time.gmtime()) < deadline:
    pages = run_variant(variants[state["index"]])
    if state["pages"] and len(state["pages"][-1]) + len(pages[0]) < 1990:
        state["pages"][-1] += pages.pop(0)
    state["pages"] += pages
    state["index"] += 1
print(state["pages"].pop(0) if state["pages"] else time.strftime("done %H:%M:%S"))
STATE.write_text(json.dumps(state))
