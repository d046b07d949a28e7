"""The measured figures and their Markdown table."""

import dataclasses
import statistics
from collections.abc import Iterable, Sequence


@dataclasses.dataclass(frozen=True)
class Figure:
    measure: str
    value: float
    reference: float | None = None  # From the same run.
    reference_name: str = "floor"


@dataclasses.dataclass(frozen=True)
class Sample:
    system: str
    store: str
    repetition: int
    figure: Figure


def format_number(value: float) -> str:
    return f"{value:,.0f}" if value >= 100 else f"{value:.3g}"


def format_numbers(values: Iterable[float]) -> str:
    return " / ".join(map(format_number, values))


def format_cells(figures: Sequence[Figure]) -> list[str]:
    values = [figure.value for figure in figures]
    cells = [format_numbers(values), format_number(statistics.median(values))]
    pairs = [(figure.value, figure.reference) for figure in figures if figure.reference]
    if not pairs:
        return [*cells, "", ""]
    references = format_numbers(reference for _, reference in pairs)
    ratios = " / ".join(f"{value / reference:.2f}" for value, reference in pairs)
    return [*cells, f"{figures[0].reference_name}: {references}", ratios]


def format_table(samples: Sequence[Sample]) -> str:
    """One line for each measure, store and system, with its runs in order."""
    groups: dict[str, dict[tuple[str, str], list[Figure]]] = {}
    for sample in samples:
        series = groups.setdefault(sample.figure.measure, {})
        series.setdefault((sample.store, sample.system), []).append(sample.figure)
    lines = [["Measure", "Store", "System", "Runs", "Median", "Reference", "Ratio"], ["---"] * 7]
    for measure, series in groups.items():
        lines += [[measure, *labels, *format_cells(figures)] for labels, figures in series.items()]
    return format_markdown(lines)


def format_range(values: Sequence[float], repetition_count: int) -> str:
    if not values:
        return "no result"
    text = format_number(statistics.median(values))
    if min(values) != max(values):
        text += f" ({format_number(min(values))} to {format_number(max(values))})"
    if len(values) < repetition_count:
        text += f", {len(values)} of {repetition_count} runs"
    return text


def format_ranges(samples: Sequence[Sample], systems: Sequence[str], repetition_count: int) -> str:
    """One line for each measure, with each system's median and range."""
    values: dict[str, dict[str, list[float]]] = {}
    for sample in samples:
        series = values.setdefault(sample.figure.measure, {system: [] for system in systems})
        series[sample.system].append(sample.figure.value)
    return format_markdown([
        ["Measure", *systems], ["---"] * (1 + len(systems)),
        *([measure, *(format_range(series[system], repetition_count) for system in systems)]
          for measure, series in values.items())])


def format_markdown(lines: Iterable[Sequence[str]]) -> str:
    return "\n".join(f"| {' | '.join(cells)} |" for cells in lines)
