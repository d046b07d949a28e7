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
    return "\n".join(f"| {' | '.join(cells)} |" for cells in lines)
