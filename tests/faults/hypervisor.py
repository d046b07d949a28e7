"""Moves one volume between hosts at random, with a recording client on each attachment."""

import logging
import random
import signal
import threading
import time
from collections.abc import Callable
from pathlib import Path

from tests.faults.client_process import Attachment, ClientProcess
from tests.faults.history import HistoryWriter
from tests.support.cluster import MIB, CommandError
from tests.support.volume import Volume
from tests.support.waiting import TIMEOUT_S, wait_until

# Clients of former owners keep sending requests, which must all fail.
FENCED_CLIENT_COUNT = 2
MAX_GROWTH_BYTES = 6 * MIB
RESIZE_PROBABILITY = 0.15


class Hypervisor:
    """Unlike a real hypervisor, it rarely pauses the source's client, so both sides race."""

    def __init__(self, volume: Volume, history_directory: Path, seed: int,
                 vhost_user_fraction: float = 0.5) -> None:
        self.volume = volume
        self.history_directory = history_directory
        self._random = random.Random(seed)
        self._vhost_user_fraction = vhost_user_fraction
        self._hosts = volume.cluster.get_host_names()
        history_directory.mkdir(parents=True)
        self._history = HistoryWriter(history_directory / "hypervisor.jsonl")
        self._client_count = 0
        self._requested_size_bytes = volume.size_bytes
        self._owner: ClientProcess | None = None
        self._destination: ClientProcess | None = None
        self._fenced_clients: list[ClientProcess] = []
        # A command that failed may still take effect later, and fence any attachment.
        self._has_failed_command = False

    def run(self, is_finished: threading.Event) -> None:
        """Requires an attachment."""
        actions = self._list_actions()
        while not is_finished.wait(self._random.uniform(0.2, 3)):
            action = self._random.choice(actions)
            host = self._random.choice(
                [host for host in self._hosts if host != self._get_owner().attachment.host])
            logging.info("%s: %s %s", self.volume.name, action.__name__.lstrip("_"), host)
            self._stop_fenced_clients(host)
            try:
                self._resize_at_random()
                action(host)
            except CommandError as error:
                self._record_failure(error)
                self.wait_for_attachment()

    def wait_for_attachment(self, fixed_host: str | None = None) -> None:
        def try_attach() -> bool:
            host = fixed_host or self._random.choice(self._hosts)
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
        client = self._start_client(self._get_owner().attachment, "--scan")
        try:
            client.process.wait(TIMEOUT_S)
        finally:
            client.stop()

    def stop_clients(self) -> None:
        for client in (self._owner, self._destination, *self._fenced_clients):
            if client is not None:
                client.stop()
        self._owner, self._destination, self._fenced_clients = None, None, []

    def _list_actions(self) -> list[Callable[[str], None]]:
        return [self._migrate_unprepared, self._migrate_prepared, self._migrate_by_first_write,
                self._abort_preparation, self._abort_switchover, self._resume_source,
                self._force_attach, self._reattach]

    def _migrate_unprepared(self, host: str) -> None:
        self._begin_ownership_change()
        self._replace_owner(self._request_attachment("migrate --to", host))

    def _migrate_prepared(self, host: str) -> None:
        self._prepare_migration(host)
        self._migrate_unprepared(host)

    def _migrate_by_first_write(self, host: str) -> None:
        destination = self._prepare_migration(host)
        self._begin_ownership_change()
        # A destination that restarts loses its preparation, so the write may never succeed.
        self._start_destination(destination).wait_for_success(is_write=True)
        self._replace_owner(destination)

    def _abort_preparation(self, host: str) -> None:
        self._prepare_migration(host)
        self.volume.run("abort-migration")
        self._fence_client(self._destination)
        self._destination = None

    def _abort_switchover(self, host: str) -> None:
        source = self._get_owner()
        self._begin_ownership_change()
        self._replace_owner(self._request_attachment("migrate --to", host), "--write-fraction=0")
        time.sleep(self._random.uniform(0, 1))
        self._stop_fenced_clients(source.attachment.host)
        self._history.record_abort(source.name)
        self._begin_ownership_change()
        self.volume.run("abort-migration")
        self._replace_owner(source.attachment)

    def _resume_source(self, host: str) -> None:
        """A live migration that fails after the destination's ring has started."""
        self._replace_owner(self._get_owner().attachment, uses_vhost_user=True)
        source = self._get_owner()
        source.wait_for_success(is_write=False)
        destination = self._prepare_migration(host)
        self._begin_ownership_change()
        try:
            source.process.send_signal(signal.SIGUSR1)
            self._start_destination(destination, "--write-fraction=0",
                                    uses_vhost_user=True).wait_for_success(is_write=False)
            self._stop_destination()
            time.sleep(self._random.uniform(0, 0.2))
            source.process.send_signal(signal.SIGUSR2)
            source.wait_for_success(is_write=True, earliest_start_ns=time.time_ns())
        except CommandError:
            # The resume is an abort that may take effect later, so the source gets no fence.
            source.stop()
            self._owner = None
            raise
        self._replace_owner(source.attachment)
        fenced_client = self._start_client(destination)
        self._history.record_ownership_change(fenced_client.name)
        self._fence_client(fenced_client)

    def _resize_at_random(self) -> None:
        """Clients that start later use the new range."""
        if self._random.random() < RESIZE_PROBABILITY:
            size_bytes = self._requested_size_bytes = self._random.randrange(
                self._requested_size_bytes, self._requested_size_bytes + MAX_GROWTH_BYTES, 512)
            logging.info("%s: resize %d", self.volume.name, size_bytes)
            self.volume.run("resize", f"--size {size_bytes}")
            self.volume.size_bytes = size_bytes

    def _force_attach(self, host: str) -> None:
        self._begin_ownership_change()
        self._replace_owner(self._request_attachment("attach --force --host", host))

    def _reattach(self, host: str) -> None:
        self._begin_ownership_change()
        self.volume.run("detach")
        self._fence_client(self._owner)
        self._owner = None
        time.sleep(self._random.uniform(0, 2))
        self._replace_owner(self._request_attachment("attach --host", host))

    def _prepare_migration(self, host: str) -> Attachment:
        destination = self._request_attachment("prepare-migration --to", host)
        # The start of a vhost-user ring would complete the switchover.
        self._start_destination(destination, "--write-fraction=0", uses_vhost_user=False)
        self._resize_at_random()
        time.sleep(self._random.uniform(0, 1))
        return destination

    def _request_attachment(self, command: str, host: str) -> Attachment:
        output = self.volume.cluster.run(f"volume {command} {host} {self.volume.name}")
        return Attachment(host, output["nbd_uri"], output["vhost_user_socket"])

    def _get_owner(self) -> ClientProcess:
        assert self._owner is not None
        return self._owner

    def _start_client(self, attachment: Attachment, *options: str,
                      uses_vhost_user: bool | None = None) -> ClientProcess:
        if uses_vhost_user is None:
            uses_vhost_user = self._random.random() < self._vhost_user_fraction
        self._client_count += 1
        path = self.history_directory / f"client{self._client_count}-{attachment.host}.jsonl"
        client = ClientProcess(attachment, self.volume.size_bytes, path, uses_vhost_user,
                               [f"--seed={self._random.getrandbits(32)}", *options])
        if self._has_failed_command:
            self._history.record_ownership_change(client.name)
        return client

    def _start_destination(self, attachment: Attachment, *options: str,
                           uses_vhost_user: bool | None = None) -> ClientProcess:
        self._stop_destination()
        self._destination = self._start_client(attachment, *options,
                                               uses_vhost_user=uses_vhost_user)
        self._history.record_ownership_change(self._destination.name)
        return self._destination

    def _stop_destination(self) -> None:
        if self._destination is not None:
            self._destination.stop()
        self._destination = None

    def _begin_ownership_change(self) -> None:
        if self._owner is not None:
            self._history.record_ownership_change(self._owner.name)

    def _replace_owner(self, attachment: Attachment, *options: str,
                       uses_vhost_user: bool | None = None) -> None:
        if self._owner is not None and self._owner.attachment.uri == attachment.uri:
            self._owner.stop()
        else:
            self._fence_client(self._owner)
        self._stop_destination()
        self._owner = self._start_client(attachment, *options, uses_vhost_user=uses_vhost_user)

    def _fence_client(self, client: ClientProcess | None) -> None:
        if client is not None:
            self._history.record_fence(client.name)
            self._fenced_clients.append(client)
        if len(self._fenced_clients) > FENCED_CLIENT_COUNT:
            self._fenced_clients.pop(0).stop()

    def _stop_fenced_clients(self, host: str) -> None:
        """Precedes a command that may legitimately revive an attachment on `host`."""
        for client in [client for client in self._fenced_clients
                       if client.attachment.host == host]:
            client.stop()
            self._fenced_clients.remove(client)

    def _record_failure(self, error: CommandError) -> None:
        logging.info("%s: failed: %s", self.volume.name, str(error).strip())
        self._has_failed_command = True
