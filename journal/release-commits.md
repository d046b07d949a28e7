# Commits of the releases

| Release | Commit |
|---|---|
| 0.1.0 | `8220fb1` |
| 0.2.0 | `a8bd6db` |
| 0.3.0 | `73835c8` |
| 0.4.0 | `ee7859a` |

The upgrade test starts from `0203682`, the last released build with wire format 1, and from 0.4.0.
