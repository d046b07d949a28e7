"""scripts/demo-openstack.sh."""

import argparse
import tempfile
from pathlib import Path

from tests.openstack.cloud import run_cloud
from tests.openstack.sandbox import enter_sandbox
from tests.openstack.scenario import report_duration, run_scenario
from tests.openstack.swap_scenario import run_swap_scenario
from tests.openstack.tempest import DEFAULT_REGEX, run_tempest
from tests.qemu.machine import FRONTENDS
from tests.support.cluster import REPOSITORY_DIRECTORY


def run_demo() -> None:
    parser = argparse.ArgumentParser(prog="scripts/demo-openstack.sh")
    parser.add_argument("--frontend", choices=FRONTENDS, default="nbd",
                        help="of every volume")
    parser.add_argument("--tempest", nargs="?", const=DEFAULT_REGEX, metavar="REGEX",
                        help="run Tempest's volume tests, or the matching ones, instead")
    parser.add_argument("--swap", action="store_true",
                        help="swap NBD volumes while Nova and Cinder fail, instead")
    parser.add_argument("--logs", type=Path, metavar="DIR",
                        default=REPOSITORY_DIRECTORY / "build/openstack-logs",
                        help="gets a new directory with each service's log")
    arguments = parser.parse_args()
    directory = enter_sandbox("tests.openstack.demo")
    arguments.logs.mkdir(parents=True, exist_ok=True)
    log_directory = Path(tempfile.mkdtemp(prefix="run-", dir=arguments.logs.resolve()))
    print(f"Starting remora and OpenStack; the logs are in {log_directory}")
    with (report_duration("Passed"),
          run_cloud(directory, log_directory, arguments.frontend) as cloud):
        if arguments.tempest:
            run_tempest(cloud, arguments.tempest, arguments.frontend)
        elif arguments.swap:
            run_swap_scenario(cloud)
        else:
            run_scenario(cloud, arguments.frontend)


if __name__ == "__main__":
    run_demo()
