"""Private namespaces in which /usr also has the files of build/openstack and remora's drivers."""

import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from tests.support.cluster import BUILD_DIRECTORY, REPOSITORY_DIRECTORY

PACKAGE_DIRECTORY = (REPOSITORY_DIRECTORY / "build/openstack").resolve()
DRIVER_DIRECTORY = REPOSITORY_DIRECTORY / "integrations/openstack"


def enter_sandbox(module_name: str) -> Path:
    """Runs that module again in new namespaces, where this returns an empty directory.

    The only network interface is loopback. When that process ends, the kernel kills all others.
    """
    if os.getpid() != 1:
        if os.geteuid() != 0:
            sys.exit("OpenStack needs root, for its namespaces and libvirt")
        with tempfile.TemporaryDirectory(prefix="remora-openstack-") as path:
            os.chmod(path, 0o755)
            sys.exit(subprocess.run(
                ["unshare", "--mount", "--net", "--uts", "--pid", "--mount-proc", "--kill-child",
                 sys.executable, "-u", "-m", module_name, *sys.argv[1:]],
                env={**os.environ, "TMPDIR": path}).returncode)
    directory = Path(os.environ["TMPDIR"])
    module_directory = directory / "usr/lib/python3/dist-packages"
    shutil.copytree(DRIVER_DIRECTORY / "remora_openstack", module_directory / "remora_openstack")
    shutil.copytree(DRIVER_DIRECTORY / "nova_modules", module_directory / "nova")
    (directory / "usr/bin").mkdir()
    (directory / "usr/bin/remora").symlink_to(BUILD_DIRECTORY / "remora")
    subprocess.run(["mount", "-t", "overlay", "overlay", "/usr",
                    "-o", f"lowerdir={directory}/usr:/usr:{PACKAGE_DIRECTORY}/usr"], check=True)
    for path in ("/run", "/var/log"):
        subprocess.run(["mount", "-t", "tmpfs", "-o", "mode=755", "tmpfs", path], check=True)
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    subprocess.run(["hostname", "localhost"], check=True)
    for name in [name for name in os.environ if name.lower().endswith("_proxy")]:
        del os.environ[name]
    os.environ.update(PATH="/usr/sbin:/usr/bin:/sbin:/bin", HOME=str(directory),
                      PYTHONWARNINGS="ignore")
    return directory
