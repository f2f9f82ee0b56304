# Further finds in release 4

Three independent checks ran `16cebb7f` as separate processes: one the core, one the clients, and one the operator's tools.
Each find showed at least twice, and passed with its trigger left out. These are their reports. Three runs under faults, with
222,896 calls and 43,964 promises, lost no receipt and gave no wrong verdict.

## 1720. `recover` silently overlooks intact disks in the runbook's Docker layout, and undoes final transactions
**Promise:** R10, R8, C3. **Trigger:** hosts' files are copied to remains/HOST/var/lib/docker/volumes/NAME/_data (the script copies that layout, and runs no Docker). The operator gives the flags that the plan asks for.
**Cause:** `searchDepth` = 5 in internal/recovery/survey.go. Neither the cut search nor a named directory that yields nothing is mentioned.
**Elsewhere (by reading):** HOST/home/USER/.local/state/keelhaul/anchors.

**Figures** (last lines of two runs, then of the control):

    BUG: the shop has 1000.0 ether, and had a final 1005; remains/ holds the chain's intact disk
    BUG: the shop has 1000.0 ether, and had a final 1005; remains/ holds the chain's intact disk
    HOLDS: the shop has 1005.0 ether, and had a final 1005; remains/ holds the chain's intact disk

## 1721. The runbook has the operator delete keys without which a successor calls true receipts invalid
**Promise:** B9, G1, G39, R16. **Trigger:** a sequencer's key is changed twice since the last backup, each time with "Then delete the old key" (docs/operating.md, SignerUnknown); all disks are lost.
A final payment is undone, its claim gets `invalid_receipt`, and nothing is paid. **Cause:** `DrawnSigners` (internal/platform/config/recovered.go) knows signers only by their private keys' files.
**Elsewhere (by reading):** `add-sequencer` after "delete its entry" overwrites the first key (`isNameTaken`).

**Figures** (last lines of two runs, then of the control):

    BUG: the shop has 1000.0; the claim gets invalid_receipt: invalid_receipt: invalid receipt: not signed by a signer of this network; send the receipt exactly as this network's gateway returned it; paid 0.0 of 0.042
    BUG: the shop has 1000.0; the claim gets invalid_receipt: invalid_receipt: invalid receipt: not signed by a signer of this network; send the receipt exactly as this network's gateway returned it; paid 0.0 of 0.042
    HOLDS: the shop has 1000.0; the claim gets "0x1e3316c18a2ab7f808c8915185410de6d1b3fdd4065a05ca9a2f8389db37b6fb"; paid 0.042 of 0.042

## 1722. An archive oracle silently prunes after a succession
**Promise:** D11 ("started once with `--archive` prunes nothing from then on"). **Trigger:** any successor, even with all disks intact.
**Cause:** `stageData` (internal/recovery/apply.go) replaces all data directories, and so the file `record-archive`. Neither plan nor runbook says so.
**Elsewhere (by reading):** the runbook's "empty its data directory" and `admin replace` of that oracle.

**Figures** (last lines of two runs, then of the control):

    BUG: the archive oracle answers pruned: pruned: this node no longer holds that history; replay it from an archive
    BUG: the archive oracle answers pruned: pruned: this node no longer holds that history; replay it from an archive
    HOLDS: the archive oracle answers {"missedLegs":[],"paid":"0x0","settlementBlock":"0x15","status":"honored"}

## 1723. A successor drops the legs that an EVM chain had received, and so splits bundles
**Promise:** R13 ("seals the legs that the chains had received"), R8. **Trigger:** a successor, with all disks intact, while a bundle is open on a simulated and an EVM chain.
The plan says "No block, balance or verdict will be lost". One leg lands, the other never does; the verdict is `broken`.
**Cause:** `Salvage.Run` (internal/chain/salvage.go) takes no unsealed legs of an EVM chain, `WriteUnsettled` is only for a new group, and `historyOf` notes no loss.

**Figures** (last lines of two runs, then of the control):

    BUG: the bundle is broken; the shop has 1005.0 on ferrow and 1000.0 on quay
    BUG: the bundle is broken; the shop has 1005.0 on ferrow and 1000.0 on quay
    HOLDS: the bundle is honored; the shop has 1005.0 on ferrow and 1005.0 on quay

## 1724. A repeat is answered with its old, broken receipt, and the same call then has the payment executed under a promise that nobody is sent

**Kind:** wrong answer. **Promises:** A6 (a forwarded request *ends* in a receipt, a refusal or `outcome_unknown`), A15 (`keelhaul_getReceipt` says `unavailable` while
a request waits), A23 (`unavailable` if a newer promise cannot be ruled out).

**Trigger:** a promise breaks (its chain is cut off for one seal). 70 to 72 s after the receipt the user sends the same request again, and it has to wait in the book. The
script names a later `min` block; by reading, a wait for a credit, or behind an earlier request of the connection, does the same. No fault is on at that time.

**Seen** in 2 of 2 runs: the call returns promise 1, for block 3, which is broken and paid. After that answer the look-up says `broken`, `keelhaul_getReceipt` gives promise 1
and the pending nonce is 0: every read says that the payment is dead. It is then executed in block 40. A user who has paid in another way meanwhile has paid twice.
Control (the repeat comes after 78 s): the call returns promise 2, for the block in which it lands. A run takes 90 s.

**Cause:** `Book.orEarlierPromise` (internal/sequencer/admission/book.go) sets `Earlier` also on a decision with `WaitMs > 0`, unless the request `Renews`. `Signer.wholeAnswer`
(sign.go) then sends the archive's promise in place of the ticket, so the gateway ends the call, while the waiter stays. `broken` forgets the ID after `retryWindowMs` (70 s),
but the archive only after `archiveMs` (72 s) and a checkpoint, so the waiter is admitted.

**Elsewhere** (by reading): a repeat that waits as `sender_recovering` also gets the old receipt and stays; it is admitted if the wait ends after the 70 s, as after a settlement
outage of about a minute. `answerReceiptQuery` lets the old promise override its `unavailable`. `transactionStatus` (gateway/history.go) never asks about waiters.

## 1703. A successor calls a payout "settled" that was never made, and its --nonce can never pay
- **Promises:** M3 (with `--nonce N` it is made once), G50, M18. Wrong answer. The ether stays in the ledger; the recipient is unpaid.
- **Trigger:** after the last backup, an account makes payout 0 to a chain that is down, and payout 1 to another, which credits it. Members' and oracles' disks are lost; successor (no `--misplace-ether`).
- **Seen:** `payout --nonce 0 --wait` says "pruned: payout 0 is settled, and not among the account's latest". The recipient has 0 wei. Those are the words for a credited payout (1355). Control (no payout 1): the repeat pays.
- **Cause:** `debitLaterPayouts` (internal/record/transit/reconcile.go) moves the account's nonce past nonces that no disk has, and lists no mismatch. `Payouts.find` (client/payout.go) takes every lower nonce as settled.
- **Elsewhere (by reading):** `WaitForPayout`; `withNonce` in sdk/src/payout.ts.

## 1725. After a succession, `follow record` runs on, and calls an undone payment honored
- **Promises:** J13, G47, G27, R14 (streams end with an error). Wrong answer. G27 allows a stale oracle "answers that cannot change"; this one has changed.
- **Trigger:** an outsider's oracle keeps running while the operator makes a successor with `--lose-chain-blocks`.
- **Seen:** the gateway says `broken`, and the recipient has nothing. The oracle that follows this gateway says `honored`, so `verdict --wait` there has no cause to claim. It does not stop, and logs only "421 Misdirected Request". Control: the backup has the payment, and both agree.
- **Cause:** the genesis is fetched once (`OracleNetwork`, internal/outsider/outsider.go), and the 421 that proves another genesis is retried like an outage.
- **Elsewhere (seen):** `follow chain` never checks the genesis again either, and ends with "the chain's public data is wrong", of right data.

## 1726. A claimed promise that is judged broken and paid is looked up as `promised`, with `paid` 0

**Kind:** wrong answer. **Promises:** A23 (`final` or `broken`; docs/api.md: "`paid` is as in a verdict"), C1.

**Trigger:** the sequencers are cut off from settlement, so their statements are not recorded, and a leg misses its block. The holder claims the receipt, as G37 advises.

**Seen** in 2 of 2 runs: `keelhaul_getVerdict` says `broken`, and `keelhaul_getBalance` has the penalty. At the same gateway, 40 of 40 calls of `keelhaul_getTransactionStatus` in the
next 20 s say `promised`, `paid: 0x0`. By the code it lasts until the statement is recorded. Control (the sequencers reach settlement): 40 of 40 `broken`, with the amount.

**Cause:** `transactionStatus` in internal/gateway/history.go. The oracle finds the promise by its claim, as broken. The gateway then searches the sequencers for a "newer" one
from `found.Recorded+1`, finds the very same promise, and returns it with `openStage` and no `paid`. The search must start after `max(Recorded, the found sequence)`.
This is not 1348, where no search is made; a fix of 1348 that searches more often leaves it.

**Elsewhere** (by reading): a claimed promise that is paid at its deadline, and whose leg lands late, reads `included`.

## 1727. An archive oracle with a gap makes look-ups of fresh promises `unavailable`, once the other oracle is lost

**Promises:** G28, A23. **Trigger:** the archive is away for longer than the members keep blocks, and returns. Later the other oracle dies.

**Cause:** `newestPromise` (internal/record/query/history.go) refuses any hash that it does not find after the gap, and the gateway then never asks the sequencers.

Two runs, and the control:

    archive: ready true, record whole, missingBlocks 58, problem undefined; keelhaul status exits 0: Ether     1000000 in escrow, 0 of it reserved; 100000 in the bond; 0 paid out /  / All 12 nodes are ready, and every chain gets promises.
    BUG: look-ups with one oracle down: {"fresh promise: unavailable":20,"unsent hash: unavailable":20}
    archive: ready true, record whole, missingBlocks 60, problem undefined; keelhaul status exits 0: Ether     1000000 in escrow, 0 of it reserved; 100000 in the bond; 0 paid out /  / All 12 nodes are ready, and every chain gets promises.
    BUG: look-ups with one oracle down: {"fresh promise: unavailable":20,"unsent hash: unavailable":20}
    archive: ready true, record whole, missingBlocks 0, problem undefined; keelhaul status exits 0: Ether     1000000 in escrow, 0 of it reserved; 100000 in the bond; 0 paid out /  / All 12 nodes are ready, and every chain gets promises.
    OK: look-ups with one oracle down: {"fresh promise: promised":20,"unsent hash: null":20}

## 1728. `status` is green while an interrupted `remove-chain` keeps all of a chain's ether frozen
**Promise:** O8. **Trigger:** Ctrl-C after the chain has closed. `status` says "every chain gets promises", while users can neither spend nor pay out.
**Cause:** `addChains` (internal/ops/monitor/chains.go) has cases for open chains and those that have left, and none for a leaving one.
**Elsewhere (by reading):** a successor that inherits a closed chain; `awaitRest`'s own error says "see keelhaul status".

**Figures** (last lines of two runs, then of the control):

    BUG: status exits 0; of the user's 1000 ether on quay, 0.0 are in the ledger, and a payment on quay gets unknown_chain
    BUG: status exits 0; of the user's 1000 ether on quay, 0.0 are in the ledger, and a payment on quay gets unknown_chain
    HOLDS: status exits 0; of the user's 1000 ether on quay, 1000.0 are in the ledger, and a payment on quay gets unknown_chain

## 1729. A new group in a successor undoes a confirmed `resume`
**Promise:** R10 ("users notice only the outage"), R8, O12. **Trigger:** a chain is paused at a succession and resumed later; then all members' disks are lost.
The plan warns only of the opposite, a lost pause. `status` does name the pause. **Cause:** `Past.merged` starts from `firstEras` (internal/settlement/offline.go), which takes `Succession.Paused` from the genesis.

**Figures** (last lines of two runs, then of the control):

    BUG: PROBLEM: quay is paused
    BUG: PROBLEM: quay is paused
    HOLDS: All 10 nodes are ready, and every chain gets promises.

## 1730. A rolling restart of the sequencers drops the suggested price to the base fee, and a wallet that pays it is refused

**Promises:** A31 (`eth_gasPrice` is enough at the highest demand of the last 30 s), G15, G30 (a rolling restart refuses no request), C1.

**Trigger:** demand fills one and a half blocks (a gas limit of 30 million keeps that cheap). The three sequencers are restarted one at a time with SIGTERM, each once all are ready.

**Seen** in 2 of 2 runs: `eth_gasPrice` falls from 49 base fees to 1, about 6.5 s after the demand. When the same demand returns, a transfer at that price gets `underpriced`.
Control (no restart): still 49 after 9 s, and the transfer is admitted.

**Cause:** `windowChooser.gasPricePeaks` (internal/sequencer/window.go) is each process's own memory. It is in no checkpoint, and no peer passes it on.

**Elsewhere** (by reading): any failover to a replica that has started since the peak. Chains take their `suggestedTip` from the same pings.

## 1731. A gateway that stops in good order hangs up on a Sync call of a slow chain, whose payment is made

**Promises:** G30 (a rolling restart is harmless; drain.go: "answers every call that has started"), A6, W3.

**Trigger:** a chain with 12 s slots. `eth_sendRawTransactionSync` just after a cut-off, and SIGTERM to its gateway 50 ms later.

**Seen** in 2 of 2 runs: "socket hang up" after 12.1 s, with no answer, and the transaction is executed. Control (no stop): the receipt after 12.4 s.

**Cause:** `drainTimeout` (internal/gateway/drain.go) is a constant 12 s, on the ground that the call takes at most 8 s. `inclusionTimeout` is four of the chain's slots, up to 48 s.
At the limit the call is dropped, where it could get its timeout error (code 4), which says that a promise exists.

**Elsewhere** (by reading): with full blocks, any chain with slots over 3 s. `eth_getTransactionByHash`, and the reads that outlast an outage, wait longer than 12 s too.

## 1732. On a chain that is a little quicker than 2 s, a wallet gets `block_full` though one of its 8 blocks has room

**Promise:** W1 (docs/api.md: a promise "for any of the next 8 blocks"). No fault is needed.

**Trigger:** slots of 1,900 ms. Five open blocks are full, and a wallet's transfer pays the price of the sixth.

**Seen** in 2 of 2 runs: `eth_sendRawTransaction` gets `block_full`; `keelhaul_promise` with `maxBlocksAhead: 8` then gets the same transaction the sixth block.
Control (2,000 ms slots): the wallet gets it.

**Cause:** `ChooseBlocksAhead` (internal/core/protocol/blocksahead.go) drops the gateway's choice of 8 for every quick chain, and leaves 0. The book reads 0 as the *default*, 3 blocks or
6 s, which is under 8 blocks for slots over about 750 ms.

**Elsewhere** (by reading): `readBundle` loses the blocks up to an `eth_sendBundle`'s `blockNumber` in the same way, on all its chains, once any leg is on a quick chain.

## 1733. A promise that is claimed before it is stated is listed in two statements of adjacent periods

**Promise:** G54 (each promise once), if read over adjacent periods; each statement alone has it once.

**Trigger:** the sequencers are cut off from settlement for about 6 s. The holder claims its receipt, takes a statement, and later the next one from `toMs + 1`.

**Seen** in 2 of 2 runs: both list promise 1. Control (no claim): only the second.

**Cause:** `firstPromisesAt` (internal/record/query/statement.go) moves the row from the claim to the promise log once that has it. Probably the same root as 1345.
