# 1563. The sequencers take an EVM chain's credits on trust

- **State:** partly fixed
- **Found by:** an independent check, by reading
- **Kind:** loss
- **In short:** Whoever runs a chain can withdraw its users' ether, up to its cap if it has one.
- **Known issue:** An EVM chain's credits, and any chain's fees, are taken on trust. So whoever runs a chain can withdraw its users' ether: at most
  its surety in all, and what the operator allows beyond it. The surety does not repay that. A chain that the operator has called its own has no cap.
- **How it showed:** A false credit gets promises for legs that cannot pay. Slow contracts can also close the chain to
  others.
- **Cause:** Only the chain runs contracts.
- **Fix:** None. Those legs are misses of that chain, which it could cause anyway, and its surety repays them; see bug 1518.
  Its standby or a proof from its state would prove nothing, since the same team makes those. The sequencers would have to
  run each block themselves. A price for gas that is not final was not tried.
  [An attempt](../plausible-credits.patch) dropped the credits of empty blocks, and those beyond the chain's supply. This bug's
  test then held, but beside one transfer of 0 wei a false credit of the whole supply still reached the sequencers.
  **The loss is capped.** Release 6's first cap was a surety in each look-back, about 220 times a day, with no alert. On a network of real processes, an
  account of a chain that had brought its own ether took all 5 ether of another's payout in two periods, against a surety of 3. The cap now holds for all
  time, and only the operator's signature renews it, so users are as safe as under release 5 but for one surety. That surety still goes back to its payer
  at the removal. [The journal](../withdrawals.md#the-cap) has the options.
  **No chain goes to another host without that cap.** One without a fee recipient needed no surety, wherever it ran. The record cannot tell who runs a host,
  so `add-chain` asks: on a host that has none of the operator's other roles, it needs a surety or `--own-host`.
  [A second attempt](../surety-for-the-victims.patch) keeps the surety for the victims: at a removal, it makes up what the balances lack. With a *lock*, what
  the chain has given up is also off sale. The users owned 500 wei, the surety was 300, and the table has what they got.

  | the team | today | without the lock | with it |
  | --- | --- | --- | --- |
  | forges 300 and withdraws them | 200 | 500 | 500 |
  | then collects its surety as penalties | 200 | **200** | 500 |
  | buys the penalties first, and withdraws before they are due | 200 | **200** | **200** |

  So a team that knows the rule loses nothing by it. With the lock, honest withdrawals of 300 wei also left no cover on sale, so anybody could close a chain for a fee.
  And the operator, who states the balances, could name itself for an honest team's surety.
  [A third attempt](../half-the-surety.patch) adds to that: half of the surety is the cap, and only the other half is on sale. The users then got 500 in all three rows.
  But if the team also takes the forged amount out of their balances, in the state from which a removal reads them, they got **350** in all three, and the team its surety back.
  That state is also the true one of a chain whose users have paid the team through a contract, and the record cannot tell the two apart without executing the blocks.
  So the team still takes the whole cap for nothing, and each honest chain would lose half of its cover. An operator who wants a lower cap can set one.
  On a chain that has brought its own ether, no forgery was needed. That is [bug 5000](5000-own-ether-withdraws-others-payouts.md), and fixed.
- **Cost:** A script that adds the operator's own chain on a new host needs the flag.
- **Test:** `TestAChainWithoutASuretyJoinsOnlyOnAHostOfTheOperators`. `TestAnEVMBlockWithoutTransactionsCreditsNobody` is expected to fail. `TestAChainGivesUpNoMoreThanItsSuretyWithoutTheOperator`
  and `TestTheOperatorsCapReplacesWhatIsLeft` check the cap.
