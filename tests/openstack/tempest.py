"""Runs Debian's Tempest and cinder-tempest-plugin, unmodified, against the cloud."""

import os
import subprocess

from tests.openstack.cloud import Cloud
from tests.openstack.settings import IDENTITY_URL, PASSWORD, write_config

DEFAULT_REGEX = r"^(tempest\.api\.volume|cinder_tempest_plugin\.api)\."
CONCURRENCY = 4


def run_tempest(cloud: Cloud, regex: str, frontend: str) -> None:
    directory = cloud.services.directory / "tempest"
    directory.mkdir()
    config_path = write_config(directory / "tempest.conf", {
        "DEFAULT": {"log_dir": cloud.services.log_directory, "log_file": "tempest.log"},
        "auth": {"admin_username": "admin", "admin_password": PASSWORD,
                 "admin_project_name": "admin", "admin_domain_name": "Default",
                 "create_isolated_networks": False},
        "identity": {"uri_v3": IDENTITY_URL},
        "compute": {"image_ref": cloud.image_id, "image_ref_alt": cloud.image_id,
                    "flavor_ref": cloud.flavor_id, "flavor_ref_alt": cloud.flavor_id},
        "volume": {"storage_protocol": "remora", "vendor_name": "remora",
                   "max_microversion": "latest"},
        "volume-feature-enabled": {"backup": False, "volume_revert": True, "manage_snapshot": False,
                                   "extend_attached_volume": frontend == "vhost-user"},
        "compute-feature-enabled": {"attach_encrypted_volume": False},
        "validation": {"run_validation": False},
        "service_available": {"swift": False, "neutron": True, "horizon": False},
        "oslo_concurrency": {"lock_path": directory}})
    subprocess.run(["tempest", "run", "--config-file", config_path, "--regex", regex,
                    f"--concurrency={CONCURRENCY}"], cwd=directory, check=True,
                   env={**os.environ, "PYTHON": "/usr/bin/python3"})
