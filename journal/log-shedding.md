# Shed the fourth log while the owner's link is congested

**This has not been measured, and has no fault scenario yet.**

## Problem

With an incoming member, the owner sends each write to three other hosts instead of two. A link at 80% then needs 120%, at any copy rate.

## Options

| Option | Outcome |
|---|---|
| Always three logs | Rejected: it [gained nothing](copy-rate.md#a-latency-budget) without congestion. |
| Only a gap at the incoming member | Rejected: closing the gap needs four logs again. |
| A gap before the switchover, and three logs after it, both only under congestion | Chosen. |

The link counts as congested once every remote copy has answered 8 ms later than the local one for 50 ms. The stream treats the shed member
like a spare. It is never complete, so no rule of commits or removals changes.

## Limits

- While a full member is shed, only two copies are complete, and spares are not trimmed. Nothing but the fill's end bounds that time.
- Shedding does not end before a release, or for a confirmation of the members.
- It does not relieve one disk that all hosts share.
