"""Measures guests and migrations on saturated, lossy and cut links. See docs/bench.md."""

import functools
import os

from bench.bad_links.rows import MEASUREMENTS, measure_row
from bench.driver import (add_integer_options, add_row_options, make_parser, parse_options,
                          report_rows)


def main() -> None:
    rows = {row: functools.partial(measure_row, row) for row in MEASUREMENTS}
    parser = make_parser("bench.bad_links", __doc__, list(rows), has_directory=False)
    parser.set_defaults(provisioning="preallocated")
    add_row_options(parser, repetition_count=3, copy_timeout_s=None)
    add_integer_options(parser, ("--write-rate", 20_000, "of `lossy-writes` and `partition`"),
                        ("--migrations", 200, "of `lossy-pauses`; a saturated link has a tenth"))
    options = parse_options(parser)
    if os.geteuid() != 0:
        parser.error("the network namespaces require root")
    report_rows(options, rows)


if __name__ == "__main__":
    main()
