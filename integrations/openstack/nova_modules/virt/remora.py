"""Installed as nova.virt.remora: Nova loads `compute_driver = remora.Driver` only from there."""

from remora_openstack.nova_driver import RemoraComputeDriver as Driver

__all__ = ["Driver"]
