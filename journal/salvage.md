# Salvage after a loss beyond the promise

## Problem

With members on three hosts lost, a takeover waits forever, which is right: it cannot know the end of the
stream. But no command could read a surviving copy. The volume could not be deleted either, because a
deletion needs a detach, and a detach needs the takeover.

## Options

| Option | Verdict |
|---|---|
| A takeover that accepts fewer replies | Rejected. It records an end and reuses the sequences after it, so a host that returns can no longer heal the volume. It also adds an unsafe path to the protocol. |
| Copy inside the placement service | Rejected. All data would pass through the thread that serves migrations. |
| Copy to a temporary file, then import it | Rejected. It needs local space for all of the data. |
| Serve the merged volume over NBD to `qemu-img` | Rejected. Allocation is known per chunk before reading, so 8 KiB in each chunk of 500 GiB would move 500 GiB of zeros. |
| The CLI reads the members, and writes a new volume | Chosen. It only reads the damaged volume, so it can be repeated, and the protocol is unchanged. |

The alternatives were not built, and the copy rate has not been measured. The CLI has one read in flight.

## Details that matter

- A fill request grows its source to the caller's size, and a tail read raises the promised epoch. The salvage
  sends no size, and reads tails through a method of its own.
- The records that a takeover adopts do not suffice. One survivor can know that a sequence is committed while
  only another has the record, still in its tail. All tail records up to their epoch's end are merged.
- A damaged block fails its whole slice, so the range is bisected. The reply does not give the block's
  version. It counts as readable only if the intact copies cover every sequence after theirs.
- Two survivors of a 500 GiB volume with two written chunks cost six fill requests, and each block is read once.
- The first version never united the survivors' written chunks, and reported an empty volume as complete.
  The tests compare the content, not only the report.
