"""OpenStack's control plane, inside the sandbox."""

import os
import shutil
import signal
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import cast

from tests.openstack.api import Api
from tests.openstack.sandbox import PACKAGE_DIRECTORY
from tests.openstack.settings import DATABASES, ENDPOINTS, IDENTITY_URL, PASSWORD
from tests.support.waiting import wait_until

START_TIMEOUT_S = 600


class Services:
    def __init__(self, directory: Path, log_directory: Path) -> None:
        self.directory = directory
        self.log_directory = log_directory
        self._processes: dict[str, subprocess.Popen[bytes]] = {}

    def get_config_path(self, service: str) -> Path:
        return self.directory / service / f"{service}.conf"

    def start_process(self, name: str, *arguments: object, **environment: object) -> None:
        with open(self.log_directory / f"{name}.log", "ab") as log:
            self._processes[name] = subprocess.Popen(
                list(map(str, arguments)), stdin=subprocess.DEVNULL, stdout=log, stderr=log,
                cwd=self.directory,
                env={**os.environ, **{key: str(value) for key, value in environment.items()}})

    def manage_service(self, service: str, *arguments: str, program: str = "") -> None:
        name = program or f"{service}-manage"
        self._run_step(name, name, "--config-file", self.get_config_path(service), *arguments)

    def start_module(self, service: str, module: str, *options: object, name: str = "",
                     prefix: tuple[str, ...] = ()) -> None:
        """Debian has each daemon's script in a package that would also start it."""
        self.start_process(
            name or f"{service}-{module}", *prefix, "/usr/bin/python3", "-c",
            f"from {service}.cmd.{module} import main; main()",
            "--config-file", self.get_config_path(service), *options)

    def signal_process(self, name: str, signal_number: int) -> None:
        """Signals the children of a supervisor: Cinder's launcher, or `nsenter`."""
        process_id = self._processes[name].pid
        for child_id in Path(f"/proc/{process_id}/task/{process_id}/children").read_text().split():
            os.kill(int(child_id), signal_number)

    def restart_compute_service(self, host: str) -> None:
        name = f"nova-{host}"
        self.signal_process(name, signal.SIGKILL)
        self._processes[name].wait()
        self.start_process(name, *cast(list[str], self._processes[name].args))

    def check_processes(self) -> None:
        for name, process in list(self._processes.items()):
            assert process.poll() is None, f"{name} has exited; see its log"

    def wait_for_port(self, port: int) -> None:
        def is_listening() -> bool:
            self.check_processes()
            with socket.socket() as connection:
                return connection.connect_ex(("127.0.0.1", port)) == 0
        wait_until(is_listening, description=f"port {port}", timeout_s=START_TIMEOUT_S)

    def start_all(self) -> Api:
        self._start_broker()
        self._start_database()
        with ThreadPoolExecutor(max_workers=6) as executor:
            futures = [executor.submit(start) for start in (
                self._start_keystone, self._start_cinder, self._start_glance, self._start_placement,
                self._start_neutron, self._create_nova_databases)]
            for future in futures:
                future.result()
        api = Api()
        for module in ("api_os_compute", "conductor", "scheduler"):
            self.start_module("nova", module)
        for port in (8776, 9292, 8778, 9696, 8774):
            self.wait_for_port(port)
        return api

    def _run_step(self, name: str, *arguments: object) -> None:
        with open(self.log_directory / f"{name}.log", "ab") as log:
            subprocess.run(list(map(str, arguments)), stdout=log, stderr=log, check=True)

    def _start_broker(self) -> None:
        directory = self.directory / "rabbitmq"
        self.start_process(
            "rabbitmq", "/usr/lib/rabbitmq/bin/rabbitmq-server",
            RABBITMQ_NODENAME="rabbit@localhost", RABBITMQ_NODE_IP_ADDRESS="127.0.0.1",
            RABBITMQ_MNESIA_BASE=directory, RABBITMQ_LOG_BASE=directory,
            RABBITMQ_ENABLED_PLUGINS_FILE=directory / "plugins",
            RABBITMQ_SERVER_ADDITIONAL_ERL_ARGS="+S 2:2 +sbwt none")

    def _start_database(self) -> None:
        options = ("--no-defaults", f"--datadir={self.directory}/mariadb", "--user=root",
                   "--innodb-use-native-aio=0", "--innodb-flush-method=nosync",
                   "--innodb-flush-log-at-trx-commit=0", "--debug-no-sync")
        self._run_step("mariadb", "mariadb-install-db", *options)
        self.start_process("mariadb", "mariadbd", *options, "--socket=/run/mariadb.socket",
                           "--bind-address=127.0.0.1", "--max-connections=500",
                           "--skip-grant-tables")
        self.wait_for_port(3306)
        self._run_step("mariadb", "mariadb", "--no-defaults", "--host=127.0.0.1", "--execute",
                       "".join(f"create database {name} character set utf8;" for name in DATABASES))

    def _start_keystone(self) -> None:
        self.manage_service("keystone", "db_sync")
        for command in ("fernet_setup", "credential_setup"):
            self.manage_service("keystone", command, "--keystone-user=root",
                                "--keystone-group=root")
        self.manage_service(
            "keystone", "bootstrap", f"--bootstrap-password={PASSWORD}",
            "--bootstrap-region-id=RegionOne",
            *(f"--bootstrap-{kind}-url={IDENTITY_URL}" for kind in ("public", "internal", "admin")))
        self.start_process("keystone", "keystone-wsgi-public", "--host=127.0.0.1", "--port=5000",
                           OS_KEYSTONE_CONFIG_DIR=self.directory / "keystone")
        self.wait_for_port(5000)
        api = Api()
        for kind, url in ENDPOINTS.items():
            service = api.call("POST", "identity/services",
                               {"service": {"type": kind, "name": kind}})["service"]
            for interface in ("public", "internal"):
                api.call("POST", "identity/endpoints", {"endpoint": {
                    "service_id": service["id"], "interface": interface, "url": url,
                    "region_id": "RegionOne"}})

    def _start_cinder(self) -> None:
        shutil.copy(PACKAGE_DIRECTORY / "etc/cinder/resource_filters.json",
                    self.directory / "cinder")
        self.manage_service("cinder", "db", "sync")
        self.wait_for_port(5672)
        for module in ("api", "scheduler", "volume"):
            self.start_module("cinder", module)

    def _start_glance(self) -> None:
        self.manage_service("glance", "db_sync")
        self.start_module("glance", "api")

    def _start_placement(self) -> None:
        self.manage_service("placement", "db", "sync")
        self.start_process("placement", "placement-api", "--host=127.0.0.1", "--port=8778",
                           OS_PLACEMENT_CONFIG_DIR=self.directory / "placement")

    def _start_neutron(self) -> None:
        self.manage_service("neutron", "upgrade", "head", program="neutron-db-manage")
        self.start_process("neutron", "neutron-server", "--config-file",
                           self.get_config_path("neutron"))

    def _create_nova_databases(self) -> None:
        for command in ("api_db sync", "cell_v2 map_cell0", "cell_v2 create_cell --name cell1",
                        "db sync"):
            self.manage_service("nova", *command.split())
