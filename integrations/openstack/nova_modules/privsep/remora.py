"""Installed as nova.privsep.remora: the commands that nova-compute runs as root."""

from nova.privsep import sys_admin_pctxt
from oslo_concurrency import processutils


@sys_admin_pctxt.entrypoint
def change_domain_volume(is_added: bool, domain_name: str, volume_name: str,
                         pid_directory: str) -> None:
    processutils.execute("remora", "domain", "add-volume" if is_added else "remove-volume",
                         "--pid-directory", pid_directory, "--", domain_name, volume_name)


@sys_admin_pctxt.entrypoint
def record_domain(domain_xml: str, pid_directory: str) -> None:
    processutils.execute("remora", "libvirt-hook", "record", "--start-timeout=5",
                         "--pid-directory", pid_directory, process_input=domain_xml)
