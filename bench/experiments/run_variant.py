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
    settings = {"T_" + w.split("=")[0]: w.split("=")[1] for w in words if re.match(r"[A-Z_]+=", w)}
    output = Path(f"/tmp/variant{state['index']}")
    start = time.time()
    process = subprocess.Popen(["/usr/bin/python3", "-m", "bench.real", "--output-directory", output, "--repetitions", "1", "--scale", "0.35", "--copy-timeout", "60",
                                *(w for w in words if not re.match(r"[A-Z_]+=", w))], cwd=ROOT, env=os.environ | settings,
                               stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
    log, perf = "", None
    for line in process.stderr:
        log += line
        if "T_PERF" in settings and "step `during`" in line:
            perf = subprocess.Popen("sleep 3; perf record -a -g -F 1500 -o /tmp/perf.data sleep 2", shell=True, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    text = f"[{variant}] {time.time() - start:.0f}s rc={process.wait()}\n"
    try:
        report = json.loads(next(output.glob("build0*real.json")).read_text())
        for name, phase in report["phases"].items():
            text += name + " " + " ".join(f"{guest[:3]}.{kind[0]}=" + "/".join(f"{values[kind].get(k) or 0:.0f}" for k in ("p50_us", "p99_us", "p999_us", "max_us"))
                                          for guest, values in list(phase["guests"].items())[:2] for kind in ("write", "read")) + "\n"
        for label, value in re.findall(r"^  `real`: (.*): (\S+)$", log, re.M):
            if re.search(r"floor, write p99 |MiB/s|CPU per|steal|over 1 ms|stalls|in the store|held", label):
                text += f"{label[-30:]}={value}; "
        rows = [[c.strip() for c in row.split("|")[1:-1]] for row in next(output.glob("*.threads.md")).read_text().splitlines()[2:]]
        text += "\n" + "; ".join(f"{r[0][0]}{r[0].split()[1][0]} {r[1][:9]} {r[2][1:]} {r[3][1:]} {r[4]}" for r in rows if float(r[2]) + float(r[3]) > 0.02)
        for path in sorted(output.glob("*.logs/host*")):
            text += "".join(f"\n{path.stem} {line}" for line in re.findall(r"TRACE (.*)", path.read_text())[-3:])
    except Exception as error:
        text += repr(error) + log[-1200:]
    pages = [text[offset:offset + 1950] for offset in range(0, len(text), 1950)]
    if perf:
        perf.wait()
        pages += format_profile()
    return pages


deadline, *variants = sys.argv[1:]
if not state["pages"] and state["index"] < len(variants) and time.strftime("%H:%M:%S", time.gmtime()) < deadline:
    state["pages"] = run_variant(variants[state["index"]])
    state["index"] += 1
print(state["pages"].pop(0) if state["pages"] else time.strftime("done %H:%M:%S"))
STATE.write_text(json.dumps(state))
