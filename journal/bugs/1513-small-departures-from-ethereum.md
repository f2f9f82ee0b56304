# 1513. Small departures from Ethereum's nodes

- **State:** limit
- **Found by:** an independent check, by reading
- **How it showed:** `eth_feeHistory` gave today's tip as past rewards, `eth_subscribe` refused `transactionReceipts`, and
  `eth_sendRawTransactionSync` could overrun a short timeout.
- **Cause:** Each was chosen. Wallets would copy tips that bought penalties, the receipts can be tens of megabytes a block,
  and EIP-7966's timeout says that the transaction was accepted, which nobody knows before the leader's answer.
- **Fix:** `transactionReceipts` is served. It reads one receipt at a time, so its memory is bounded.
  A timeout ends `eth_sendRawTransactionSync` in time: with code 4 if there is a promise, and otherwise with `outcome_unknown`.
  The rewards up to a block's number, `earliest`, `safe` or `finalized` are the tips that were paid, and on an EVM chain equal geth's.
- **Cost:** The subscription's reads have a rate of their own. Without hashes, it falls behind beyond 250 transactions a second
  at the public rate. One call reads the rewards of at most 500 million gas, and then describes fewer blocks.
- **Test:** `TestReceiptsCanBeSubscribedTo`, `TestATimeoutEndsTheWaitForTheLeadersAnswer`, `TestPastRewardsAreTheTipsThatWerePaid`,
  `TestAnEVMChainsPastRewardsAreThoseThatGethGives` and `TestTheRewardsOfOneCallReadBoundedGas`.
- **Limit:** Up to `latest` or `pending`, the rewards stay the tip that is needed now. That is the form in which `cast` asks for its tip, and it
  offers the median of the rewards that are not 0, or 1 wei. viem and ethers ask `eth_maxPriorityFeePerGas`. No answer to that form is both the paid
  tips and a fee that is accepted, since there is no pool in which a low fee could wait:
  - After ten empty blocks the paid tips are all 0, and an EVM chain refuses a tip of 1 wei.
  - The price follows the *open* blocks. So two runs have the same sealed blocks, and thus the same paid tips, while a surge in one
    has raised the price up to 501 times.

  The paid tips would also cost wallets money. With [a patch](../sync-timeout-and-rewards.patch) that gave them for every form, one transaction that
  had bought a penalty with 50 gwei made that the median, while 0 was enough. An error, or no rewards, would leave `cast` without a fee, or with 1 wei.
- **Reviewed:** An independent review called this a choice, and named that patch as its fix. The patch's timeout is in. Its rewards are the attempt
  above: `cast` would offer 1 wei after ten empty blocks, which is refused, or 50 gwei where 0 is enough. So the proof holds against it.
