"""A verifying write load on ext4 on the guest's /dev/vdb.

In each round, fio overwrites two files in random order and reads them back from the disk. Every
block holds its offset and the round's number, so a lost write shows as well as a damaged one.
"""

from tests.qemu.protocols import GuestShell, decode_output
from tests.support.waiting import wait_until

FIO_COMMAND = (
    "fio --directory=/mnt --size=8M --rw=randwrite --verify=pattern --verify_fatal=1 "
    "--verify_pattern=%o$(printf 0x%08x $round) --verify_state_save=0 --randseed=$round "
    "--output=/tmp/fio.log {options} --name=direct --direct=1 --ioengine=libaio --iodepth=32 "
    "--name=buffered --bs=64k --fsync=8 --end_fsync=1")


class WriteLoad:
    def __init__(self, guest: GuestShell) -> None:
        guest.run_command("mkfs.ext4 -q /dev/vdb; mount -o discard /dev/vdb /mnt; "
                          "echo 0 >/tmp/round_count")
        self._process_id = guest.start_command(f"""
            round=0
            until [ -e /tmp/stop ]; do
              round=$((round + 1))
              {FIO_COMMAND.format(options="")}
              echo $round >/tmp/round_count.new
              mv /tmp/round_count.new /tmp/round_count
            done""")

    def wait_for_round(self, guest: GuestShell) -> int:
        """Waits until another round has passed its verification. Returns the round count."""
        first_count = self._get_round_count(guest)
        return wait_until(lambda: self._get_round_count(guest), lambda count: count > first_count,
                          "a round of the write load")

    def stop(self, guest: GuestShell) -> int:
        """Unmounts the file system. Returns the round count."""
        guest.run_command("touch /tmp/stop")
        guest.wait_for_command(self._process_id)
        guest.run_command("umount /mnt")
        assert guest.find_io_errors() == []
        return int(guest.run_command("cat /tmp/round_count"))

    def _get_round_count(self, guest: GuestShell) -> int:
        status = guest.call_agent("guest-exec-status", {"pid": self._process_id})
        assert not status["exited"], f"the write load failed: {decode_output(status)}"
        return int(guest.run_command("cat /tmp/round_count"))


def verify_file_system(guest: GuestShell, round_count: int) -> None:
    """Checks the unmounted file system, and that its files hold the data of round `round_count`."""
    guest.run_command(f"""
        e2fsck -fn /dev/vdb
        mount /dev/vdb /mnt
        round={round_count}
        {FIO_COMMAND.format(options="--verify_only")}
        umount /mnt""")
