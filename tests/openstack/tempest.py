"""Runs Debian's Tempest and cinder-tempest-plugin, unmodified, against the cloud."""

import os
import subprocess

from tests.openstack.cloud import Cloud
from tests.openstack.settings import IDENTITY_URL, PASSWORD, write_config

# The excluded tests need a guest network, and fail without one instead of being skipped.
DEFAULT_REGEX = (
    r"^(?!.*(test_snapshot_data_integrity|test_live_migration_with_trunk))"
    r"(cinder_tempest_plugin\.|tempest\.api\.volume\."
    r"|tempest\.api\.compute\.(volumes\.|admin\.test_(volume|live_migration))"
    r"|tempest\.scenario\.test_(volume|encrypted_cinder|shelve|snapshot|stamp))")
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
                    "flavor_ref": cloud.flavor_id, "flavor_ref_alt": cloud.flavor_id,
                    "min_compute_nodes": len(cloud.hosts), "max_microversion": "latest"},
        "volume": {"storage_protocol": "remora", "vendor_name": "remora",
                   "max_microversion": "latest"},
        "volume-feature-enabled": {"backup": False, "volume_revert": True, "manage_snapshot": False,
                                   "extend_attached_volume": frontend == "vhost-user"},
        "compute-feature-enabled": {
            "attach_encrypted_volume": False, "swap_volume": True,
            "volume_backed_live_migration": True, "block_migration_for_live_migration": True,
            "block_migrate_cinder_iscsi": True},
        "validation": {"run_validation": False},
        "service_available": {"swift": False, "neutron": True, "horizon": False},
        "oslo_concurrency": {"lock_path": directory}})
    subprocess.run(["tempest", "run", "--config-file", config_path, "--regex", regex,
                    f"--concurrency={CONCURRENCY}"], cwd=directory, check=True,
                   env={**os.environ, "PYTHON": "/usr/bin/python3"})
