import json

import pytest

from tests.support.cluster import BUILD_DIRECTORY
from tests.support.guest import run_tool


@pytest.mark.cluster(capacity="1GiB", replacement_delay=5)
@pytest.mark.parametrize("faults", [
    "member-wipe,member-disk-slow,member-disk-hung,member-disk-failed",
    "member-pause,owner-disk-throttled,owner-disk-full,owner-disk-failed"])
def test_faults_during_drains_share_one_set_of_volumes(cluster, faults):
    options = (f"--faults {faults} --shape small --scale 0.02 --warm-up 0 --duration 1 "
               "--concurrent-migrations 2 --memory-copy-time 0 --polling off --quiet --json")
    report = json.loads(run_tool(BUILD_DIRECTORY / "remora-bench", "fault",
                                 "--cluster", cluster.directory, *options.split()))
    assert report["passed"] and report["read_back_bytes"] > 0
    assert list(report["result"]) == faults.split(",")
    for fault, result in report["result"].items():
        assert result["host"] != "host0"
        assert min(result["fault_write_p99_ms"], result["repair_p99_ratio"]) > 0
        database = report["phases"][f"{fault}/baseline"]["guests"]["database"]
        assert database["max_outside_switchovers_us"] == max(
            database["write"]["max_us"], database["read"]["max_us"])
        if fault.endswith("full"):
            assert "has no free space" in cluster.read_log(result["host"])
        if fault.endswith("failed"):
            assert "is out of service" in cluster.read_log(result["host"])
