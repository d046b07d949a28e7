"""Clients of the daemons' HTTP servers: a scraper, Prometheus and Chromium."""

import json
import os
import re
import shutil
import subprocess
import tempfile
import urllib.request
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from prometheus_client.parser import text_string_to_metric_families
from selenium import webdriver
from selenium.webdriver.chrome.service import Service

from tests.support.cluster import REPOSITORY_DIRECTORY, Cluster
from tests.support.waiting import TIMEOUT_S, wait_until

MONITORING_DIRECTORY = REPOSITORY_DIRECTORY / "monitoring"
# Below the ports of a dev cluster, on whose address Prometheus listens.
PROMETHEUS_PORT = 17000
CHROMIUM_ARGUMENTS = [
    "--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-sync",
    "--disable-background-networking", "--disable-component-update", "--no-proxy-server",
    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.*, EXCLUDE localhost",
]


def get_http_url(cluster: Cluster, process_name: str) -> str:
    return f"http://{cluster.get_processes()[process_name]['http_address']}"


def fetch_text(url: str) -> str:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(url, timeout=TIMEOUT_S) as response:
        return str(response.read().decode())


class Metrics:
    """One scrape of a daemon."""

    def __init__(self, cluster: Cluster, process_name: str) -> None:
        self.text = fetch_text(get_http_url(cluster, process_name) + "/metrics")
        self._samples = [sample for family in text_string_to_metric_families(self.text)
                         for sample in family.samples]

    def __repr__(self) -> str:
        return "\n".join(line for line in self.text.splitlines()
                         if not line.startswith("#") and "_bucket" not in line)

    def get_values(self, name: str, **labels: str) -> list[float]:
        """Returns the values of the series of remora_NAME that have all of `labels`."""
        return [sample.value for sample in self._samples
                if sample.name == f"remora_{name}" and labels.items() <= sample.labels.items()]

    def get_family_names(self) -> set[str]:
        return set(re.findall(r"^# TYPE (\w+)", self.text, re.MULTILINE))


class Prometheus:
    def __init__(self, url: str) -> None:
        self._url = url

    def get_firing_alerts(self) -> dict[str, dict[str, str]]:
        """Returns the labels of one instance of each alert."""
        return {alert["labels"]["alertname"]: alert["labels"]
                for alert in self.call_api("alerts").get("alerts", [])
                if alert["state"] == "firing"}

    def call_api(self, path: str) -> Any:
        """Returns an empty dictionary while Prometheus is starting."""
        try:
            return json.loads(fetch_text(f"{self._url}/api/v1/{path}"))["data"]
        except OSError:
            return {}


@contextmanager
def run_prometheus(cluster: Cluster, directory: Path) -> Iterator[Prometheus]:
    """Scrapes all daemons, and evaluates the shipped rules without their `for` delays."""
    rules = (MONITORING_DIRECTORY / "alerts.yml").read_text()
    (directory / "alerts.yml").write_text(re.sub(r" +for: \w+\n", "", rules))
    addresses = {name: process["http_address"] for name, process in cluster.get_processes().items()}
    jobs = {"remora-placement": ["placement"], "remora-node": cluster.get_host_names()}
    (directory / "prometheus.yml").write_text(json.dumps({
        "global": {"scrape_interval": "1s", "evaluation_interval": "250ms"},
        "rule_files": ["alerts.yml"],
        "scrape_configs": [
            {"job_name": job, "static_configs": [{"targets": [addresses[name] for name in names]}]}
            for job, names in jobs.items()]}))
    address = f"{addresses['placement'].split(':')[0]}:{PROMETHEUS_PORT}"
    with subprocess.Popen(["prometheus", "--config.file=prometheus.yml", "--log.level=warn",
                           "--storage.tsdb.path=data", f"--web.listen-address={address}"],
                          cwd=directory) as process:
        try:
            prometheus = Prometheus(f"http://{address}")
            wait_until(lambda: len(prometheus.call_api("query?query=up==1").get("result", [])),
                       lambda count: count == sum(map(len, jobs.values())), "all scrapes")
            yield prometheus
        finally:
            process.kill()


@contextmanager
def run_browser() -> Iterator[Any]:
    options = webdriver.ChromeOptions()
    for argument in CHROMIUM_ARGUMENTS + (["--no-sandbox"] if os.geteuid() == 0 else []):
        options.add_argument(argument)
    options.add_argument("--window-size=1280,1200")
    options.set_capability("goog:loggingPrefs", {"browser": "ALL"})
    driver_path = shutil.which("chromedriver")
    assert driver_path, "chromedriver is not in PATH"
    # Chromium leaves the directory of its SingletonSocket in TMPDIR when chromedriver ends it.
    with tempfile.TemporaryDirectory(prefix="remora-test-") as temporary_directory:
        service = Service(driver_path, env={**os.environ, "TMPDIR": temporary_directory})
        with webdriver.Chrome(service=service, options=options) as browser:
            yield browser
