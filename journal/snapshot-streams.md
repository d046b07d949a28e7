# Snapshot streams

An incremental export reread its whole base: 1.07 GB for a change of 4 KiB. And it needed a seekable file, so no pipe reached object storage.
[docs/snapshot-streams.md](../docs/snapshot-streams.md) describes the result. The rejected options were not built.

| Question | Chosen | Rejected |
|---|---|---|
| Checksums | One CRC-32C for each frame, chained over all earlier ones | One at the end: corrupt frames would be written first. Independent ones miss a dropped or repeated frame. |
| The base | A random content id that copies inherit | The name, which two clusters can give to different content. A hash of the content, which needs a read of all of it. |
| A modified target | The record's last write sequence, checked while the command holds the attachment | A listing of later blocks, which a rollback also produces. The record remembers the last rollback instead. |
| A failed incremental | Write in place, and roll back to the base | Staging the stream in a file, which needs local space of its size. Receiving into a clone, which changes the volume's identity. |
| Compression, encryption, S3 | Other programs in the pipe | Built in |

A repeated receive cannot simply overwrite the remains of a failed one: it may be another stream with the same base.
`test_killed_receive_is_undone_by_the_next` shows that case.

`rclone rcat` stores whatever arrived before its input closed, also if the sender failed. So the documented job uploads under a temporary name.
The test extracts both scripts from the document, and runs them against a directory and against MinIO.
The parser passed 407,000 runs of its fuzzer under ASan and UBSan.

## Measurements

`bench.snapshots`, one run on 8 cores of a busy shared machine, on tmpfs. The volume has 512 MiB of data. Each cell has a volume of 1 GiB and one
of 16 TiB, in ms, including the start of the command.

| Scattered 4 KiB writes | Stream | Send | Receive | Rollback |
|---|---|---|---|---|
| 100 | 0.43 MiB | 30, 36 | 55, 75 | 58, 93 |
| 2,000 | 8 MiB | 84, 86 | 124, 141 | 116, 171 |
| 20,000 | 73 MiB | 296, 323 | 685, 589 | 1,175, 1,023 |

So the time follows the changes and not the size. A full stream was sent at 517 and 467 MiB/s, and received at 236 and 390 MiB/s.
Scattered blocks cost one request each. A listing still reads every map page of each chunk that has changed.
