# An independent check of recovery, on real processes

An independent check tried to make the rebuilt recovery fork the record or lose data, as an operator and as a client
would. It ran on commits from `cab81fc` to `61335d1`, while fixes were landing. It made 13 finds. Eleven are fixed, one is
narrowed to a limit, and **one remains: a very short rollback of all disks signs sequence numbers twice.** No run showed a
penalty paid twice, or a wrong balance on a chain or in a user's ledger account.

## The promises

They come from the project's requirements, [recovery](../../docs/recovery.md),
[replication](../../docs/architecture.md) and the [guarantees](../../docs/guarantees.md).

| | promise | result |
| --- | --- | --- |
| A | Under one genesis, no settlement block or verdict changes, nor a chain's `finalized` or `latest` block. | Finds 1, 3, 4, 11 |
| B | No sequence number or position is promised twice, and no sequencer signs alone. | Finds 2, 7, **13** |
| C | Every receipt is honored in its place or paid once, also at a successor and after a second one. | Find 12 |
| D | Balances, nonces, deposits, withdrawals, retired keys and pauses survive, unless the plan names their loss. | Find 9 |
| E | A crash of all nodes needs no operator. | Held |
| F | A rolled-back network stays down, and names a command that then works. | Finds 4, 5, **13** |
| G | An old disk that is put back catches up or is refused. | Find 8 |
| H | Different damage on different nodes heals, and damage never changes an answer. | Held |
| I | A chain that loses its disk is rebuilt from the members, also after an override. | Find 10 |
| J | A backup taken under load can be recovered from, and `recover apply` can be killed and run again. | Held |
| K | An override is safe with sequencers that run unseen, are stopped, or return. | Held, but for find 7 |
| L | No edit of `network.toml` changes a majority. | Finds 1, 7, 11 |
| M | Disks of `818bb0a` open whole, also after a crash, pruning or an override. | Held |

## What was run

Each network had three members, three sequencers, two chains, an oracle and a gateway, with an election timeout of
400 ms. Up to nine shared four cores of a busy machine, so latency was not judged. 32 senders sent 80 to 300 requests a
second, a third of them bundles. Four runs added 1,700 to 2,700 a second from new accounts, up to 537,000 in all.

The checker shares only the hash of a promise with the product. It kept every receipt and refusal, read every block and
verdict from every member, oracle and chain twice a second, and read them all again after each restart. At the end it
claimed unknown receipts, claimed up to 300 paid ones again at two nodes, and compared each verdict with the chains'
blocks, each ledger balance with the penalties, and each sender's balance and nonce with the final transactions.

| | count |
| --- | --- |
| Runs; those that reached the final audit; those that began on `818bb0a` | 82; 71; 19 |
| Receipts recorded | 315,882 |
| Processes killed; stops of all nodes at once | 4,266; 393 |
| New settlement groups; successors; overrides; backups under load | 41; 38; 26; 28 |
| Kills of `recover apply` in four more recoveries; those after it had decided | 110; 16 |
| Rounds of random old, empty and damaged disks, with an operator who did only what the nodes said | 92 |

The other 11 runs ended early, at a find or by their script. One more run used `up --dir` with all 16 nodes: an upgrade,
a rollback, recovery in place, `verdict --wait`, `archive` and `replay`.

## What did not hold

Each fix was tested again with the scenario that had shown the fault.

| | find | state |
| --- | --- | --- |
| 13 | All data directories go back, with the anchors intact, but across no settlement block: by under a second, or by 6 s while the members were down. The network served, signed 288 sequence numbers twice, and lost 1,000 ether of its bond. | **Open**, in the [known issues](../../README.md#known-issues) |
| 4 | Only the members go back, with their anchors or before they have any. They published other blocks and verdicts. | Fixed where sequencers know better; the rest is a limit ([522](../bugs/522-members-go-back-with-their-anchors.md)) |
| 1 | A member on a new machine, whose file listed only itself, founded a second record beside the running one. | Fixed ([541](../bugs/541-lone-member-founds-a-second-record.md)) |
| 11 | After that fix, it still did so if every host had the shorter list. | Fixed with find 4 |
| 7 | A sequencer on an empty disk, whose file listed only itself, led in the same epoch as another after an override, and signed alone. | Fixed ([521](../bugs/521-lone-replica-on-an-empty-disk.md)) |
| 8 | A predecessor's disks and files, put back after its successor had run, finalized other blocks of the same chain. | Fixed |
| 2 | A successor that started at once promised 94 positions of its predecessor again. The run had 12 s slots. | Fixed |
| 10 | After an upgrade, `status` showed no problem before any member could rebuild a pruned chain. The loss of its disk then was final. | Fixed: `status` waits. Keep the chains' directories until it passes. |
| 3 | A new group dropped the chains' unsettled blocks. A `latest` block changed, and 248 promises broke. | Fixed |
| 12 | A second successor that lost inherited blocks left 656 undone promises `honored` and unpaid. | Fixed |
| 9 | A deposit repeated with its nonce and tag counted again at a successor, and a pause was dropped. | Fixed |
| 5 | A chain that no copy could rebuild stayed down, and named no command. | Fixed |
| 6 | The error for a changed list of members gave the wrong advice, and the plan did not mention `--end`. | Fixed |

Two more things were seen. A pause ordered under `818bb0a` is lost if all sequencers' disks are lost at the upgrade,
because only they held it. And since the fix of find 4, restarted members make no block while they run alone.

## Mistakes of the check itself

- One audit of 34,512 receipts used up its time before it asked again about 800 that it had claimed, and called them
  unjudged. The audit now makes at least three rounds, and the scenario then passed.
- The count of nonces ignored the extra senders, so it was not applied in the five runs that had them.
- One script did not empty a directory that was refused, and one expected service on a chain whose pause is now inherited.
- Two runs started on ports that were in use. They are not counted.

## What was not tried

- Real power cuts, which drop unsynced writes; full or stalled disks; wrong clocks; separate machines, Docker or systemd.
- Full load, millions of accounts, or other numbers of members and sequencers.
- A successor's exhausted `--fund`, the end of its claim window, debts, and receipts of a key that only lost blocks added.
- `pack`, `admin replace`, the checks of `genesis.json`, subscriptions and the SDK through a recovery.
- Signatures of receipts were not verified. With heavy pruning, most receipts could not be compared with their blocks.
- Only 15 of the runs were on `61335d1`. The other scenarios were not repeated after the last fixes.
