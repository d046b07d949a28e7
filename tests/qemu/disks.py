"""Direct requests for the first block of a guest's disk. `device` is a name such as vdb."""

import pytest

from tests.qemu.protocols import GuestCommandError, GuestShell


def write_block(guest: GuestShell, device: str, text: str) -> None:
    guest.run_command(f"printf %-4096s '{text}' >/tmp/block; "
                      f"dd if=/tmp/block of=/dev/{device} bs=4096 oflag=direct status=none")


def read_block(guest: GuestShell, device: str) -> str:
    return guest.run_command(
        f"dd if=/dev/{device} bs=4096 count=1 iflag=direct status=none").rstrip()


def assert_disk_rejects_requests(guest: GuestShell, device: str) -> None:
    with pytest.raises(GuestCommandError, match="Input/output error"):
        write_block(guest, device, "rejected")
    with pytest.raises(GuestCommandError, match="Input/output error"):
        read_block(guest, device)
