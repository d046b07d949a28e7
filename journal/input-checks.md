# Domain names and imported images

## Domains

`Rack1`, and `rack1` after a byte order mark, were domains of their own: 20 of 25 volumes had two copies in one rack.

| Option | Verdict |
|---|---|
| Accept only lower-case ASCII | Rejected. A host with a working file would not start after an upgrade, and stored records would stay wrong. |
| ICU | Rejected for its size, since the start of `remora` is part of a migration's pause. |
| Ignore all punctuation | Rejected. `1-12` and `11-2` would merge. |
| utf8proc's NFKC_Casefold, plus rules for dashes and quotation marks | Chosen. Placement applies it to stored records, and its rule for shared domains then moves the copies. |

An inventory with CR line endings reached `join host` as one name of three lines, which the first version
folded into one valid name. An inner line break is now refused.

## Images

`qemu-img` takes any unknown file for raw, and reads zeros beyond the end of a file. The import now compares the
start of a raw file with a table of signatures, and walks a qcow2 image's tables.

- A compressed cluster's length is rounded up to a sector, and an intact file need not be padded. So if the file ends
  inside that range, the stream itself must be complete.
- A VDI image cut to 40 bytes has lost its signature and was still imported. A file below one sector is now refused.
- A qcow2 image that lacks only part of a refcount block is accepted, because its content is whole.
