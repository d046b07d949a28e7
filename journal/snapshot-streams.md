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
