# An independent check of chains that leave

G50 and G51 promise that each user's ether ends up exactly once where it can be spent, or that the command stops. All
networks here were made without `--testing`, and ran as real processes on a crowded machine.

## Removals among faults

Twelve users sent transfers to each chain until it closed, while payouts and a deposit were under way. The fault came at the
command's start, at the closing, when the chain was returning, or after its balances had moved. It killed the chain's node,
the sequencers' leader, settlement's leader, the gateway or the command, or it ran a second command.

Eight networks made 40 removals, with 25,005 receipts and 163 payouts. 103 promises broke, 102 of them on the network where
a closed chain was down for 40 s. On each network the ledger gained exactly the 7,000 ether that the chains had held. Each
sender had exactly its start, less its transfers and fees, plus its penalties. A ninth run was void: it killed the only
settlement member, and repeated the command before that was ready again. Three of the eight had three members and sequencers.

## Other trials

- A network of 862be762 ran half upgraded both ways, went back twice, finished the upgrade and removed two chains. An oracle
  with an empty disk then gave the same balances as the member.
- An added EVM chain got its ether from payouts, ran contracts and left.
- A successor followed a removal that only lost blocks had, with the new `network.toml` and with the old.

## Finds

- [1250](../bugs/1250-destroyed-contract-cuts-all-balances.md): one user could make a removal cut everyone's balance.
- [1251](../bugs/1251-successor-doubles-a-removed-chain.md): a successor made ether without asking.
- [1252](../bugs/1252-false-alarms-of-remove-chain.md): false alarms.
- The simulation accepted several wrong reasons for an unannounced deposit, and `unsupported` for an announced one for 30 s.
  It now demands `unsupported` for the first, allows that for 3 s for the second, and requires its promise.

## Not tried

Full load, over 4,096 balances, standbys, partitions, faults during an EVM chain's removal, and a withdrawal that funds an
added chain.
