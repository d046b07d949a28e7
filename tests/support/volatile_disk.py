"""A block device with a volatile write cache. Requires root."""

import os
import signal
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from bench.commands import run_nbd_server
from tests.support.guest import run_tool
from tests.support.processes import pause_process


class VolatileDisk:
    """A loop device over nbdfuse over nbdkit's cache filter. Only a flush writes to the image."""

    def __init__(self, directory: Path, size_bytes: int) -> None:
        self.device = ""
        self._directory = directory
        self._cache_pid = 0
        self._cleanup = ExitStack()
        (directory / "fuse").mkdir(parents=True)
        run_tool("truncate", "--size", size_bytes, directory / "image")

    def attach(self) -> None:
        socket_path, fuse_directory = f"{self._directory}/socket", f"{self._directory}/fuse"
        self._cache_pid = self._start_server(
            "nbdkit", "--foreground", "--unix", socket_path, "--filter=cache", "file",
            f"{self._directory}/image", "cache=writeback", "cache-min-block-size=4096")
        self._cleanup.callback(Path(socket_path).unlink, missing_ok=True)
        self._start_server("nbdfuse", f"{fuse_directory}/disk", "--unix", socket_path)
        self._cleanup.callback(run_tool, "umount", "--lazy", fuse_directory)
        self.device = run_tool("losetup", "--find", "--show", "--direct-io=on",
                               f"{fuse_directory}/disk").strip()
        self._cleanup.callback(run_tool, "losetup", "--detach", self.device)

    def mount(self, mount_point: Path) -> None:
        run_tool("mount", self.device, mount_point)
        self._cleanup.callback(run_tool, "umount", mount_point)

    def drop_unflushed_writes(self) -> None:
        """Every later request fails, until detach() and attach()."""
        os.kill(self._cache_pid, signal.SIGKILL)

    @contextmanager
    def pause_requests(self) -> Iterator[None]:
        """The device completes no request during the block."""
        pause_process(self._cache_pid)
        try:
            yield
        finally:
            os.kill(self._cache_pid, signal.SIGCONT)

    def count_pending_requests(self) -> int:
        counts = Path("/sys/block", Path(self.device).name, "inflight").read_text()
        return sum(map(int, counts.split()))

    def detach(self) -> None:
        self._cleanup.close()

    def _start_server(self, program: str, *arguments: str) -> int:
        pid_path = self._directory / f"{program}.pid"
        return self._cleanup.enter_context(
            run_nbd_server([program, "--pidfile", str(pid_path), *arguments], pid_path))
