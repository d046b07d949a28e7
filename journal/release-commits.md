# Commits of the releases

| Release | Commit |
|---|---|
| 0.1.0 | `8220fb1` |
| 0.2.0 | `a8bd6db` |
| 0.3.0 | `73835c8` |
| 0.4.0 | `ee7859a` |
| 0.4.1 | `fafb015` |
| 0.5.0 | `dd3dce4d` |

The upgrade tests start from 0.4.1, the last release with wire format 2, and from 0.5.0.
