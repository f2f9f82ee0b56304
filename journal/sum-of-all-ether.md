# One sum of all ether

The ledger and transit listed invariants and asserted none, and `remove-chain` never noticed a shortfall (bugs 1319 and 1320).

`transit.Sum` adds the ledger, the sureties, the pending payouts and the supplies. It runs after each block that moves ether, in
every test game, and around `Reconcile`. It walks the ledger's balances, as a checkpoint does; we have not measured that. A
running total would be cheaper, but would share the mistakes of the code that it checks.

That sum knows only what the record has given each chain. What a chain really holds is compared with it when the chain leaves.

## Choices

- **A node alerts, and goes on.** All members run the same rules, so a panic would stop them all, at each replay.
- **The expected sum is not stored.** Releases 1 and 2 made and burned ether freely, so it cannot come from the genesis, and
  storing it would change the checkpoint before `finish-upgrade`. The price is that a restart clears the alert.
- **Stray ether needs the operator.** Code in the vault that reverts would need a fork of each EVM chain, and cannot stop
  `SELFDESTRUCT`. Our first plan credited the sender by itself. But only the chain knows which transaction paid, so its team could
  have moved the whole supply to its own balance. Until now nothing left a chain without the operator's signature, and that stays.
- **New EVM chains later got that code** ([bug 1501](bugs/1501-contract-burns-ether-in-deposit-vault.md)). A flag of the chain says so, since a
  successor under a new release keeps old chains.
- **Any attempt to create a contract stops a removal.** The follower runs no contracts, so it cannot know which still live.
