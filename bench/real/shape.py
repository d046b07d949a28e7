"""The sizes of the shape `real`. docs/bench.md explains them."""

import dataclasses
import math

from bench.commands import GIB, MIB
from bench.real.rig import HOSTS

CONDITIONS: tuple[str, ...] = ("dense", "cold", "busy")
# The database's copies start on the first three hosts. Its destination is one of the others.
DATABASE_HOSTS, OTHER_HOSTS = HOSTS[:3], HOSTS[3:]
DATABASE_BYTES = 3 * GIB
NEIGHBOUR_BYTES = 32 * MIB
NEIGHBOUR_COUNT = 4
FULLNESS = 0.795
# The shipped `map_cache`, over the data of a 12 TiB device that is 80% full.
MAP_CACHE_RATIO = 2 * GIB / (0.8 * 12 * 1024 * GIB)
# The free space at which cleaning reaches full speed. It is under 0.1% of a 12 TiB store.
CLEANER_RESERVE_FRACTION = 0.075


def compute_fullness(live_bytes: float, capacity_bytes: float) -> float:
    return live_bytes / (capacity_bytes * (1 - CLEANER_RESERVE_FRACTION))


@dataclasses.dataclass(frozen=True)
class Shape:
    conditions: tuple[str, ...]
    scale: float

    def get_database_bytes(self) -> int:
        return self._scale_size(DATABASE_BYTES if "dense" in self.conditions else GIB)

    def get_neighbour_bytes(self) -> int:
        return self._scale_size(NEIGHBOUR_BYTES)

    def get_resident_bytes(self) -> int:
        """The size of the idle volume that OTHER_HOSTS hold under the condition `dense`."""
        return self._scale_size(DATABASE_BYTES // 2)

    def get_capacity_bytes(self, host: str) -> int:
        if "dense" not in self.conditions:
            return Shape(CONDITIONS, self.scale).get_capacity_bytes(OTHER_HOSTS[0])
        usable_bytes = self._get_final_live_bytes(host) / FULLNESS
        return math.ceil(usable_bytes / (1 - CLEANER_RESERVE_FRACTION) / MIB) * MIB

    def get_device_bytes(self, host: str) -> int:
        """Includes space for the map and for the floor probe's log."""
        return self.get_capacity_bytes(host) * 17 // 16 + 64 * MIB

    def get_map_cache_bytes(self, host: str) -> int:
        return int(self._get_final_live_bytes(host) * MAP_CACHE_RATIO)

    def _get_final_live_bytes(self, host: str) -> int:
        has_resident = "dense" in self.conditions and host in OTHER_HOSTS
        return (self.get_database_bytes() + NEIGHBOUR_COUNT * self.get_neighbour_bytes()
                + has_resident * self.get_resident_bytes())

    def _scale_size(self, size_bytes: int) -> int:
        return math.ceil(size_bytes * self.scale / MIB) * MIB
