# Every call that destroys data

Bugs 49 and 51 to 53 had one cause: code destroyed what it did not understand. So every call that removes, truncates,
resets or overwrites a file was read. This page lists them, each with the reason why it is safe.

The rule is that a node drops only what fails its checksum, what its limits of retention tell it to prune, or what has
a replacement. Data that cannot be read, or has the right checksum and makes no sense, stops the node.

## The nodes

### Logs and files (`internal/platform/disk`)

| call | what goes | why that is safe |
| --- | --- | --- |
| `Log.cleanUp`: `removeAll`, `TruncateFrom` | the first bad record and all after it | A torn write must go. With `KeepHoles`, only records that the index does not show as synced are dropped. A file of another format fails `Open` first, and so does the owner's `Options.Check`. |
| `Log.load`: `Reset(0)` | nothing | The directory has no segment. |
| `Log.migrate` | a segment with references, and its hard links | Its rewritten file is durable first. |
| `Log.Prune`, `TruncateFrom`, `Reset` | what the owner names | Each caller is listed below. |
| `Log.write` | the bytes after the last record | They are padding, or old bytes of a recycled file. |
| `recycledFiles.add`, `reuse`, `openRecycled`, `shrink` | pruned segments, and replaced files | The new name is durable first. A file is overwritten or shrunk only if it has no reader and no other link. |
| `WriteFileOn` | the old content | The new file is complete and synced before the two are exchanged. After an error only the new one is removed. |
| `OverwriteFileOn` | the old content, in place | The content has one size and fits in a sector, which a device writes whole. A file with a reader or another link is replaced instead. |
| `removeOversized`, `FreeRecycled` | recycled files | They were pruned before. |
| `RemoveTree` | a directory | It is renamed first, so a crash leaves all or nothing. Each caller is listed below. |

### Replicas (`internal/platform/raftlog`, `internal/platform/checkpoint`)

| call | what goes | why that is safe |
| --- | --- | --- |
| `Files.write`: the hard state | the old term and vote | It is one sector, and a replica that finds it damaged starts as suspect anyway. |
| `Files.write`: `TruncateFrom` | entries that the leader replaces | Raft replaces no committed entry. After an override it does, which the operator has accepted. |
| `Files.reset` | the whole log | A peer's checkpoint has been adopted durably, or the log does not continue the replica's own. The replica is then suspect until it has caught up. |
| `Files.adopt`: `remove` | the replica's own checkpoints | The fetched one is durable and marked as adopted first. |
| `Files.Receive`, `Discard`, `keepNewestState` | fetched checkpoints that were not adopted, and superseded ones | The newest adopted one stays. |
| `Files.Save`, `Shrink`: `Prune` | old entries | A durable checkpoint covers them, and those that it needs stay or have been copied. |
| `checkpoint.Open`: `truncateTo`, `empty` | checkpoints that lack a part | A head of another format, or one that cannot be read, fails `Open` first. A part that cannot be read counts as missing, just after the whole log has been read without an error. The state follows from an earlier checkpoint and the log, or comes from a peer. |
| `checkpoint.Store.prune` | old heads, copies and stream records | The newest durable head names none of them. |
| `checkpoint.Receive`: `Reset` | nothing | The directory is new. |

### Members and oracles (`internal/record`)

| call | what goes | why that is safe |
| --- | --- | --- |
| `recordstore.Open`: `Reset(1)` | nothing | The log is new. |
| `saveCheckpoint` | the old checkpoint | It is replaced atomically, after its blocks are durable. |
| `takeIfDue`, `shrink`: `Prune` | blocks beyond `retain_mib` or `retain_for` | The operator set those limits. The look-back of the saved checkpoint stays. |
| `rebuild`: `Reset` | all blocks | They start too late for the peer's checkpoint, whose stream has them all. That checkpoint and the first confirmed block have arrived. |
| `removeOldFiles` | the previous release's fingerprints and marks | Nothing reads them. |
| `disks.writeFile` | the file `unfinished` | It is the rest of a run that failed. A finished file gets a name that starts after the archive's end. |
| `replayArchive`: `Prune`, `RemoveAll` | a temporary store | The call made it. |

### Chains (`internal/chain`)

| call | what goes | why that is safe |
| --- | --- | --- |
| `writeCheckpoint` | the old checkpoint | It is replaced atomically, after the log is synced. It carries the highest sequence number on. |
| `writeCheckpoint`: `RemoveTree` | the records that were set aside | The chain agrees with settlement, so a rebuild has copied those that belong to final blocks. |
| `indexAndPrune`, `shrink`: `Prune` | blocks beyond `retain_mib` or `retain_for` | The operator set those limits. What a restart needs stays. |

A rebuild has no such call: it only appends. Gateways store nothing. Every node writes two empty files, whose names say
who owns the data directory, and only after it has checked the names that are there.

### The operator's commands (`internal/platform/config`, `deploy`)

Every write below holds the configuration directory's lock, and replaces its file atomically and durably.

| call | what goes | why that is safe |
| --- | --- | --- |
| `Create` | nothing | It refuses a directory that holds any part of a configuration. |
| `EditTopology` | the old network.toml | The new one is the old one, read under the same lock, with the edit. |
| `AddGateway`, `RemoveGateway` | the old gateways.crt | Only the certificate of the named gateway changes. A new gateway's name has never been used, so its key replaces none. |
| `MoveNode` | a generated certificate for the old host | The key stays. A certificate from an authority is never replaced. |
| `ReplaceSigningKey` | the key's file | The old key and the new one each have a durable copy first. |
| unpacking what `pack.sh` made | the host's configuration and keys | They are copies of the operator's. A signing key that the operator's directory lacks keeps its copy on the host. |

### Limits

- A member that restarts on a damaged block drops its later blocks too, and relies on the others for them. If all
  members restart on damage before any has been repaired, only an archive has the blocks after the latest damage.
- A node whose own blocks are older than those of every member that answers sets them aside, even if a member that is
  down could have bridged the gap. The members that answer have pruned those blocks under the same limits.
- Damage to both the length and the content of a chain's log record hides the rest of its file; see
  [bug 52](bugs/052-rebuild-erases-receipts.md).
