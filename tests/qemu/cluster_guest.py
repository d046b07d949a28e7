"""A guest on remora volumes, managed as a hypervisor without libvirt would manage it."""

from collections.abc import Sequence

from tests.qemu.machine import Machine, MachineGroup, make_volume_disk
from tests.support.volume import Volume


class ClusterGuest:
    def __init__(self, machines: MachineGroup, volumes: Sequence[Volume], frontend: str, host: str,
                 is_forced: bool = False) -> None:
        """Attaches `volumes` to `host` and boots a guest on them."""
        self.host = host
        self._machines = machines
        self._volumes = volumes
        self._frontend = frontend
        self.machine = self._start_machine("attach", f"--host {host}" + is_forced * " --force")

    def start_destination(self, host: str) -> Machine:
        return self._start_machine("prepare-migration", f"--to {host}", is_incoming=True)

    def migrate(self, host: str) -> float:
        """Returns the seconds for which the guest's CPUs were stopped."""
        destination = self.start_destination(host)
        pause_s = self.machine.migrate_to(destination)
        for volume in self._volumes:
            volume.migrate(host)  # Over NBD, the guest may not have written yet.
        self.machine.kill()
        self.machine, self.host = destination, host
        return pause_s

    def power_off(self) -> None:
        self.machine.kill()
        for volume in self._volumes:
            volume.run("detach")

    def _start_machine(self, verb: str, options: str, is_incoming: bool = False) -> Machine:
        disks = [make_volume_disk(self._frontend, volume.run(verb, options))
                 for volume in self._volumes]
        return self._machines.start(disks, is_incoming=is_incoming)
