"""The configuration of each OpenStack service, for one machine with only loopback."""

from configparser import ConfigParser
from pathlib import Path

Sections = dict[str, dict[str, object]]

PASSWORD = "test"
IDENTITY_URL = "http://127.0.0.1:5000/v3"
ENDPOINTS = {"volumev3": "http://127.0.0.1:8776/v3/%(project_id)s",
             "image": "http://127.0.0.1:9292", "placement": "http://127.0.0.1:8778",
             "network": "http://127.0.0.1:9696", "compute": "http://127.0.0.1:8774/v2.1"}
DATABASES = ("keystone", "cinder", "glance", "placement", "neutron", "nova", "nova_api",
             "nova_cell0")
CREDENTIALS: dict[str, object] = {
    "auth_type": "password", "auth_url": IDENTITY_URL, "username": "admin", "password": PASSWORD,
    "project_name": "admin", "user_domain_name": "Default", "project_domain_name": "Default",
    "region_name": "RegionOne"}


def write_config(path: Path, *layers: Sections) -> Path:
    parser = ConfigParser(interpolation=None)
    for layer in layers:
        parser.read_dict({name: {key: str(value) for key, value in values.items()}
                          for name, values in layer.items()})
    with open(path, "w") as file:
        parser.write(file)
    return path


def make_database_section(name: str) -> dict[str, object]:
    return {"connection": f"mysql+pymysql://root@127.0.0.1/{name}"}


def write_service_configs(directory: Path, cluster_directory: Path, frontend: str) -> None:
    """Writes NAME/NAME.conf in `directory` for each service."""
    services: dict[str, Sections] = {
        "keystone": {
            "identity": {"password_hash_rounds": 4},
            "cache": {"enabled": True, "backend": "dogpile.cache.memory"},
            "token": {"expiration": 86400},
            **{name: {"key_repository": directory / "keystone" / name}
               for name in ("fernet_tokens", "fernet_receipts", "credential")}},
        "glance": {
            "DEFAULT": {"bind_host": "127.0.0.1", "workers": 1},
            "paste_deploy": {"flavor": "keystone",
                             "config_file": "/usr/share/glance-common/glance-api-paste.ini"},
            "glance_store": {"filesystem_store_datadir": directory / "glance/images"}},
        "placement": {"placement_database": make_database_section("placement")},
        "neutron": {
            "DEFAULT": {"bind_host": "127.0.0.1", "core_plugin": "ml2", "api_workers": 1,
                        "rpc_workers": 0,
                        "api_paste_config": "/usr/share/neutron-common/api-paste.ini"},
            "nova": CREDENTIALS},
        "cinder": {
            "DEFAULT": {"osapi_volume_listen": "127.0.0.1", "osapi_volume_workers": 2,
                        "api_paste_config": "/usr/share/cinder-common/api-paste.ini",
                        "resource_query_filters_file": directory / "cinder/resource_filters.json",
                        "enabled_backends": "remora", "backend_stats_polling_interval": 10},
            "nova": CREDENTIALS,
            "remora": {"volume_driver": "remora_openstack.cinder_driver.RemoraDriver",
                       "remora_cluster_directory": cluster_directory, "remora_host": "host3",
                       "remora_frontend": frontend, "max_over_subscription_ratio": 100}},
        "nova": {
            "DEFAULT": {"osapi_compute_listen": "127.0.0.1", "osapi_compute_workers": 2,
                        "compute_driver": "remora.Driver", "allow_resize_to_same_host": True,
                        "block_device_allocate_retries_interval": 1,
                        "disk_allocation_ratio": 10},
            "wsgi": {"api_paste_config": "/usr/share/nova-common/api-paste.ini"},
            "conductor": {"workers": 1}, "scheduler": {"workers": 1}, "vnc": {"enabled": False},
            "libvirt": {"virt_type": "qemu", "cpu_mode": "none"},
            "remora": {"shared_memory": frontend == "vhost-user"},
            "api_database": make_database_section("nova_api"),
            "placement": CREDENTIALS, "neutron": CREDENTIALS, "cinder": CREDENTIALS}}
    for name, sections in services.items():
        (directory / name).mkdir()
        write_config(directory / name / f"{name}.conf", {
            "DEFAULT": {"transport_url": "rabbit://guest:guest@127.0.0.1", "my_ip": "127.0.0.1",
                        "state_path": directory / name},
            "database": make_database_section(name),
            "oslo_concurrency": {"lock_path": directory / name},
            "keystone_authtoken": {**CREDENTIALS, "www_authenticate_uri": IDENTITY_URL,
                                   "service_token_roles": "admin"},
            "service_user": {**CREDENTIALS, "send_service_user_token": True}}, sections)
