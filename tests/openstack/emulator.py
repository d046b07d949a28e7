#!/usr/bin/python3
"""Stands in for qemu-system-x86_64, and adds 128 KiB to the guest's memory.

Nova and libvirt can only express the sizes with which software emulation corrupts a migrating
guest: see get_memory_size_kib() in tests/qemu/machine.py.
"""

import os
import re
import sys

EXTRA_KIB = 128
PROGRAM = "/usr/bin/qemu-system-x86_64"

arguments = sys.argv[1:]
if "-m" in arguments:
    index = arguments.index("-m") + 1
    size_mib = int(arguments[index])
    size_kib = size_mib * 1024 + EXTRA_KIB
    arguments[index] = f"{size_kib}K"
    arguments = [re.sub(rf'"size":{size_mib << 20}\b', f'"size":{size_kib << 10}', argument)
                 for argument in arguments]
os.execv(PROGRAM, [PROGRAM, *arguments])
