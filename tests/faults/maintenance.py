"""Checks maintenance grants against the volumes' members."""

from tests.support.cluster import Cluster


def find_unsafe_grants(cluster: Cluster) -> list[str]:
    """Describes each volume that has fewer than two full members on hosts without a grant."""
    def get_granted_hosts() -> set[str]:
        return {host["name"] for host in cluster.run("host list")["hosts"]
                if host["maintenance"] == "granted"}

    granted_hosts = get_granted_hosts()
    statuses = [cluster.run(f"volume show {volume['name']}")
                for volume in cluster.run("volume list")["volumes"]]
    granted_hosts &= get_granted_hosts()
    return [f"granted_hosts={sorted(granted_hosts)} are unsafe for {status}" for status in statuses
            if len({member["host"] for member in status["members"] if member["role"] == "full"}
                   - granted_hosts) < 2]
