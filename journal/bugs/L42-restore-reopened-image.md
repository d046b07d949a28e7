# L42: a restore verified one file and copied another

Found by an independent model tester of the fixes. If a raw image was replaced during the verification, the restore
copied the new file and succeeded. If it was deleted, the volume was left zeroed. Each qemu-img opened the path again.

Import and restore now keep the image open, confirm that the path still names it after the header checks, and pass
`/proc/PID/fd/N` to `qemu-img convert`. Cost: they need `/proc`. A write into the open file is still not detected.

Test: `test_restore_copies_the_file_that_it_verified`.
