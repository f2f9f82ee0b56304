# New rules start by one transaction of the operator

## The problem

Messages could already change between releases, but rules could not. A leader wrote its own newest version of the book
as soon as it led, which stopped every older follower. Chains that join, replicas that change and sparse accounts all
change rules or disks, and an operator must be able to try a release and take it back.

## Options

| option | why not |
| --- | --- |
| Each log raises its version once all its replicas speak the new protocol. | The way back ends with the last restart, before anyone has seen the release run. A sequencer cannot see the oracles. |
| A setting in `network.toml`. | Nodes would read it at different points of the log, and replays would differ. |
| A switch for each feature. | Every mix would need tests. |
| **One operator transaction, which starts a numbered release.** | Chosen. |

The record is the one thing that every role follows. The book's version follows settlement's status through the
leader's next entry. A new genesis names the release, so a new network needs no command.

## An old program must stop, and not skip

The rules skip an action that they do not know. An old oracle would thus have gone on with another count of operator
transactions, and other verdicts. So the block has another first byte, and so do settlement's entry and all later
checkpoints. Release 1 already stops at each of them.

The first design derived that byte from the block's actions. Reading it again showed a fork: a new member can forward
the transaction to an old leader, if one goes back between the command's check and its call. Old members would then
build the block with one byte, and new members with another. Now the byte follows from the version of the log's entry,
which only a new leader raises, and the rules start a release only in such a block. In that race both releases skip the
transaction, and the command fails.

## Measured

`TestTheReleaseBeforeIsUpgradedWithNoStop` restarts 33 nodes in turn, under the load and the audit of commit 333cd4d.
Its first pass had 1,973 receipts, no refusal and no broken promise, and a longest gap of 260 ms on a busy machine.
