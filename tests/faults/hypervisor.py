"""Moves one volume between hosts at random, with a recording client on each attachment."""

import logging
import random
import subprocess
import sys
import threading
import time
from pathlib import Path

from tests.faults.history import HistoryWriter, load_history
from tests.support.cluster import REPOSITORY_DIRECTORY, CommandError
from tests.support.volume import Volume
from tests.support.waiting import TIMEOUT_S, wait_until

# Clients of former owners keep sending requests, which must all fail.
FENCED_CLIENT_COUNT = 2
FIRST_WRITE_TIMEOUT_S = 5


class ClientProcess:
    def __init__(self, host: str, uri: str, history_path: Path, options: list[str]) -> None:
        self.host = host
        self.uri = uri
        self.name = history_path.stem
        self._history_path = history_path
        history_path.touch()
        self.process = subprocess.Popen(
            [sys.executable, "-m", "tests.faults.client", uri, history_path, *options],
            cwd=REPOSITORY_DIRECTORY)

    def has_written(self) -> bool:
        return any(operation.written_value is not None and operation.outcome == "ok"
                   for operation in load_history([self._history_path]).operations)

    def stop(self) -> None:
        assert self.process.poll() in (None, 0), f"client {self.name} failed"
        self.process.kill()
        self.process.wait()


class Hypervisor:
    """Unlike a real hypervisor, it never pauses the source's client, so both sides race."""

    def __init__(self, volume: Volume, history_directory: Path, seed: int) -> None:
        self.volume = volume
        self.history_directory = history_directory
        self._random = random.Random(seed)
        self._hosts = volume.cluster.get_host_names()
        history_directory.mkdir(parents=True)
        self._history = HistoryWriter(history_directory / "hypervisor.jsonl")
        self._client_count = 0
        self._owner: ClientProcess | None = None
        self._destination: ClientProcess | None = None
        self._fenced_clients: list[ClientProcess] = []
        # A command that failed may still take effect later, and fence any attachment.
        self._has_failed_command = False

    def run(self, is_finished: threading.Event) -> None:
        """Requires an attachment."""
        actions = [self._migrate_unprepared, self._migrate_prepared, self._migrate_by_first_write,
                   self._abort_preparation, self._abort_switchover, self._force_attach,
                   self._reattach]
        while not is_finished.wait(self._random.uniform(0.2, 3)):
            action = self._random.choice(actions)
            host = self._random.choice(
                [host for host in self._hosts if host != self._get_owner().host])
            logging.info("%s: %s %s", self.volume.name, action.__name__.lstrip("_"), host)
            self._stop_fenced_clients(host)
            try:
                action(host)
            except CommandError as error:
                self._record_failure(error)
                self.wait_for_attachment()

    def wait_for_attachment(self) -> None:
        def try_attach() -> bool:
            host = self._random.choice(self._hosts)
            logging.info("%s: force_attach %s", self.volume.name, host)
            self._stop_fenced_clients(host)
            try:
                self._force_attach(host)
            except CommandError as error:
                self._record_failure(error)
                return False
            return True
        wait_until(try_attach, description=f"an attachment of {self.volume.name}")

    def scan_volume(self) -> None:
        """Requires that the faults have ended."""
        if self._has_failed_command:
            self.wait_for_attachment()
        owner = self._get_owner()
        client = self._start_client(owner.host, owner.uri, "--scan")
        try:
            client.process.wait(TIMEOUT_S)
        finally:
            client.stop()

    def stop_clients(self) -> None:
        for client in (self._owner, self._destination, *self._fenced_clients):
            if client is not None:
                client.stop()
        self._owner, self._destination, self._fenced_clients = None, None, []

    def _migrate_unprepared(self, host: str) -> None:
        self._begin_ownership_change()
        self._replace_owner(host, self.volume.migrate(host))

    def _migrate_prepared(self, host: str) -> None:
        self._prepare_migration(host)
        self._migrate_unprepared(host)

    def _migrate_by_first_write(self, host: str) -> None:
        uri = self._prepare_migration(host)
        self._begin_ownership_change()
        writer = self._start_destination(host, uri)
        # A destination that restarts loses its preparation, so the write may never succeed.
        deadline = time.monotonic() + FIRST_WRITE_TIMEOUT_S
        wait_until(lambda: writer.has_written() or time.monotonic() > deadline)
        if not writer.has_written():
            raise CommandError("the first write did not succeed")
        self._replace_owner(host, uri)

    def _abort_preparation(self, host: str) -> None:
        self._prepare_migration(host)
        self.volume.run("abort-migration")
        self._fence_client(self._destination)
        self._destination = None

    def _abort_switchover(self, host: str) -> None:
        source = self._get_owner()
        self._begin_ownership_change()
        self._replace_owner(host, self.volume.migrate(host), "--write-fraction=0")
        time.sleep(self._random.uniform(0, 1))
        self._stop_fenced_clients(source.host)
        self._begin_ownership_change()
        self.volume.run("abort-migration")
        self._replace_owner(source.host, source.uri)

    def _force_attach(self, host: str) -> None:
        self._begin_ownership_change()
        self._replace_owner(host, self.volume.attach(host, is_forced=True))

    def _reattach(self, host: str) -> None:
        self._begin_ownership_change()
        self.volume.run("detach")
        self._fence_client(self._owner)
        self._owner = None
        time.sleep(self._random.uniform(0, 2))
        self._replace_owner(host, self.volume.attach(host))

    def _prepare_migration(self, host: str) -> str:
        uri = self.volume.prepare_migration(host)
        self._start_destination(host, uri, "--write-fraction=0")
        time.sleep(self._random.uniform(0, 1))
        return uri

    def _get_owner(self) -> ClientProcess:
        assert self._owner is not None
        return self._owner

    def _start_client(self, host: str, uri: str, *options: str) -> ClientProcess:
        self._client_count += 1
        path = self.history_directory / f"client{self._client_count}-{host}.jsonl"
        client = ClientProcess(host, uri, path,
                               [f"--seed={self._random.getrandbits(32)}", *options])
        if self._has_failed_command:
            self._history.record_ownership_change(client.name)
        return client

    def _start_destination(self, host: str, uri: str, *options: str) -> ClientProcess:
        self._stop_destination()
        self._destination = self._start_client(host, uri, *options)
        self._history.record_ownership_change(self._destination.name)
        return self._destination

    def _stop_destination(self) -> None:
        if self._destination is not None:
            self._destination.stop()
        self._destination = None

    def _begin_ownership_change(self) -> None:
        if self._owner is not None:
            self._history.record_ownership_change(self._owner.name)

    def _replace_owner(self, host: str, uri: str, *options: str) -> None:
        if self._owner is not None and self._owner.uri == uri:
            self._owner.stop()
        else:
            self._fence_client(self._owner)
        self._stop_destination()
        self._owner = self._start_client(host, uri, *options)

    def _fence_client(self, client: ClientProcess | None) -> None:
        if client is not None:
            self._history.record_fence(client.name)
            self._fenced_clients.append(client)
        if len(self._fenced_clients) > FENCED_CLIENT_COUNT:
            self._fenced_clients.pop(0).stop()

    def _stop_fenced_clients(self, host: str) -> None:
        """Precedes a command that may legitimately revive an attachment on `host`."""
        for client in [client for client in self._fenced_clients if client.host == host]:
            client.stop()
            self._fenced_clients.remove(client)

    def _record_failure(self, error: CommandError) -> None:
        logging.info("%s: failed: %s", self.volume.name, str(error).strip())
        self._has_failed_command = True
