# Where rules, retries and command logic live

## Problem

A design review of fafb015 found decisions repeated or mixed with I/O: four files decided whether a copy may be
destroyed, store boot and the metadata rebuild decided while they collected, and each retry loop computed its own delay.
`src/cli` held image formats and the libvirt hook. All changes below preserve behavior.

## Rules that destroy a copy

`replication/record/copy_destruction.h` states the invariant and holds the predicates. Three decisions were still inline
between etcd calls, where no unit test reached them, and have moved there: whether an absent record may be a deletion,
whether a removed replica needs no evidence, and what a record alone decides about erasing a store.

| Option | Verdict |
|---|---|
| One evidence collection for all callers | Only the orphan collector and the erase check share `collect_replica_evidence()`. The owner inspects a member over its own link, after that member's report of a round, and drops the answer with the session. It shares only `inspect_replica()`. |
| The table from a store's defect to its threshold in the same file | No: the defects belong to `node`. The three thresholds moved, so they can be compared with the others. |
| Plain numbers in `store_replacer.cc` | Replaced by those named thresholds. |

The boot decides in `decide_store_admission()` and writes labels through `LabelWriter`. The rebuild decides in
`decide_volume()`, `decide_host()` and `should_keep_tombstone()`, from `RecoveryFacts`.

## Backoff

`io/backoff.h` serves nine callers. The review proposed `rpc`, but `metadata` and the exporter retry too and do not
depend on it.

| Option | Verdict |
|---|---|
| Jitter for every caller | No. It changes the delays and the simulator's random sequence. Only etcd's retries have it. |
| One class for all | The volume controller also decides by its attempt count, and decrements it. It and the member tracker use `advance_backoff()`, in the same header. |
| Everything that doubles | No. The heartbeat interval, the hold timeout of a snapshot, the timeout of a blocked internal owner and the avoidance of a slow reader are not delays between attempts. |

With both changes, seeds 1 to 3,000 have the same trace hashes as before.

## Deadlines

`rpc::Server` rejects an expired command before the placement service's handler runs, and `RecordWriter` checks the
deadline before a swap. The deadline of a request to a host is still a `HostTime` field, in 11 places of the messages,
and the host's handlers check it. Checking it at dispatch was rejected:

- A host's deadline includes its boot count, which the frame's deadline lacks. Moving it changes the wire format.
- The handlers check after they have read the record or waited for the owner, so a check at dispatch replaces none.
- A repeated `attach` or switchover that has already taken effect succeeds after its deadline. It would fail.

`placement::CommandDeadline` still represents a disconnected client as a time in the past, because that time is sent to hosts.

## The command line

| Library | From `src/cli` |
|---|---|
| `images` | Raw and qcow2 writers, export chains and checksums, qemu-img |
| `client` | The blocking connections, which both of the next two need |
| `transfer` | Import, restore, export, salvage, rollback and snapshot streams. They return values, and `cli/client` prints them. |
| `libvirt` | The hook and hot plug, printed by `cli/libvirt_command_line.cc` |
| `patch` | The orchestrator, its state file and its hook. The simulator no longer links any `cli` library. |
| `setup`, `dev` | Cluster set-up and dev clusters, whole. |

`images` and `transfer` still write progress bars and warnings to stderr. A progress callback would pass through every
function for one implementation, so `ProgressBar` moved to `os`, beside `print_diagnostic()`.

`setup` and `dev` still return an `Output`, with its text and JSON, which `cli` prints. Most of their results are a few sentences
of instructions, so a result type for each would have been a rewrite with one reader. `cli/client/patch_command.cc` still locks and
creates the state file from the arguments, and `cli/metadata_commands.cc` still connects to etcd.

## Duplicates and dead code

A search for repeated lines found 175 pairs of six lines or more in `src`. All but four match only in shape, such as
lists of constants, options and metrics. With five lines, one pair of product code was real: the reply with a block
listing, now `encode_listing()`. A count of identifier uses found no unused function, constant or data member in the
headers, other than accessors for tests and benchmarks. `daemons.cc` had four responsibilities, and is now four files.
