"""Times the status page and the metrics of a running placement service, in Chromium.

Usage: /usr/bin/python3 -m bench.status_page URL [--screenshot FILE]
"""

import argparse
import statistics
import time
from collections.abc import Callable
from functools import partial
from typing import Any

from tests.support.monitoring import fetch_text, run_browser

SAMPLE_COUNT = 15
OBSERVATION_TIME_S = 10
POLL_INTERVAL_S = 0.002


def print_timing(name: str, function: Callable[[], object]) -> None:
    durations_ms = []
    for _ in range(SAMPLE_COUNT):
        start_time = time.monotonic()
        function()
        durations_ms.append(1000 * (time.monotonic() - start_time))
    print(f"{name}: p50 {statistics.median(durations_ms):.1f} ms, max {max(durations_ms):.1f} ms")


def wait_for_script(browser: Any, expression: str) -> None:
    deadline = time.monotonic() + OBSERVATION_TIME_S
    while not browser.execute_script(f"return Boolean({expression})"):
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {OBSERVATION_TIME_S} s for {expression}")
        time.sleep(POLL_INTERVAL_S)


def load_page(browser: Any, url: str) -> None:
    browser.get(url)
    wait_for_script(browser, "document.querySelector('.host') && document.querySelector('td')")


def search_volumes(browser: Any) -> None:
    """Searches for a prefix that no volume has, and then for all volumes again."""
    for prefix, selector in [("absent", "#volumes:not(:has(td))"), ("", "#volumes td")]:
        browser.execute_script(
            "search.value = arguments[0]; search.dispatchEvent(new Event('input'))", prefix)
        wait_for_script(browser, f"document.querySelector('{selector}')")


def get_busy_time_s(browser: Any) -> float:
    metrics = browser.execute_cdp_cmd("Performance.getMetrics", {})["metrics"]
    return float(next(metric["value"] for metric in metrics if metric["name"] == "TaskDuration"))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("url")
    parser.add_argument("--screenshot")
    arguments = parser.parse_args()
    for path in ("/metrics", "/api/status"):
        fetch_path = partial(fetch_text, arguments.url + path)
        print_timing(f"{path} ({len(fetch_path())} bytes)", fetch_path)
    with run_browser() as browser:
        print_timing("load", partial(load_page, browser, arguments.url))
        print_timing("two searches", partial(search_volumes, browser))
        browser.execute_cdp_cmd("Performance.enable", {})
        start_time_s = get_busy_time_s(browser)
        time.sleep(OBSERVATION_TIME_S)
        busy_share = (get_busy_time_s(browser) - start_time_s) / OBSERVATION_TIME_S
        print(f"share of the browser's main thread: {busy_share:.1%}")
        if arguments.screenshot:
            browser.save_screenshot(arguments.screenshot)


if __name__ == "__main__":
    main()
