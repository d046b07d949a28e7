"""Prints the distribution of each kind of sample in the outputs of a `bench.fleet` step."""

import argparse
import json
import math
from collections import defaultdict
from pathlib import Path

QUANTILES = {"min": 0, "p50": 0.5, "p90": 0.9, "p99": 0.99, "max": 1}

Samples = dict[str, list[float]]


def merge_samples(paths: list[Path]) -> Samples:
    samples: Samples = defaultdict(list)
    for path in paths:
        for name, values in json.loads(path.read_text()).items():
            samples[name] += values
    return samples


def get_quantile(values: list[float], fraction: float) -> float:
    return sorted(values)[max(math.ceil(fraction * len(values)) - 1, 0)]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", nargs="+", type=Path, help="one from each machine")
    samples = merge_samples(parser.parse_args().files)
    print(f"{'':33}", *(f"{column:>9}" for column in ["count", "sum", *QUANTILES]))
    for name, values in sorted(samples.items()):
        quantiles = [get_quantile(values, fraction) for fraction in QUANTILES.values()]
        print(f"{name:33}",
              *(f"{round(value, 2):9.9g}" for value in [len(values), sum(values), *quantiles]))


if __name__ == "__main__":
    main()
