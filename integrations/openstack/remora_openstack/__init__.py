"""remora's drivers for Cinder and Nova. See docs/openstack.md."""
