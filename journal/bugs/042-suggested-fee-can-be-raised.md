# 42. Anyone can raise the suggested fee cheaply, or get wallets refused that pay it

- **State:** open
- **Found by:** reading the journal and the documents
- **Kind:** attack
- **Known issue:** The fee that wallets are told to pay can be raised cheaply (G15).
- **How it showed:** The documents listed it: 0.05 ether raises the suggestion 64 times, and up to 23% of wallets that
  took 3 s to send were refused, against G15.
- **Cause:** A wallet asks for a price before it names its recipient, so the suggestion covers the most expensive one.
  And the price can rise between the question and the request.
- **Fix:** None is possible that does less harm than the bug. Let q be the suggestion on an idle chain, and suppose that
  a transfer which pays q is still admitted a moment later, whatever an attacker with 10 ether does.
  - The attacker can ask for q too, and send transfers that the book cannot tell from a wallet's, since addresses are
    free. So q must admit the attacker's transfers as well. A quote that is signed, or bound to its asker, or honored in
    a reserved part of the block, changes nothing: the attacker asks for as many quotes as that part holds.
  - A recipient's share is a billion gas, and G9 forbids going beyond it. If q is under 10 gwei, the whole share costs
    under 10 ether, and the wallet's transfer to that recipient must be refused. So q must be at least 100 base fees, at
    all times. With today's price curve it must be 501.
  - We tried [that constant suggestion](../constant-suggestion.patch).
    The wallet's transfer is then admitted, whatever the attacker does with 10 ether.
    But it is exactly what the other half of this bug, the cheap raising, achieves at its worst, and it would last for
    ever. Every wallet would pay 500 times the price on an idle chain, and any transaction of over 100,000 gas would
    need a large penalty, which is often not on sale. It would also contradict
    [api.md](../../docs/api.md#the-price-of-block-space), where the suggestion is `baseFee` without demand.
  - We also tried sparing plain transfers the recipient's surcharge, and leaving recipients out of the suggestion. Both
    of this bug's tests then pass, because their attackers send large transactions. But an attacker can then fill a
    share with 47,620 plain transfers, for 0.1 ether instead of 17, and no price admits another. That breaks G15
    outright.
  - The cheap raising is the same conflict from the other side. A suggestion that reacts later, or less, is dearer to
    raise, and is overtaken by the price more often. It cannot follow one recipient, because `eth_gasPrice` names none
    (G43). What holds is that the suggestion of the moment is enough (`TestTenEtherABlockShutsNobodyOut`), and that a
    refusal reserves nothing and names the price that would do.
- **Cost:** none
- **Test:** `TestASuggestedFeeStillAdmitsATransferAfterAnAttackerHasMoved` and
  `TestRaisingTheSuggestedFeeCostsMoreThanItCostsWallets` are expected to fail.
- **What remains:** An attacker can cheaply raise the fee that wallets are told to pay, or raise the price just after a
  wallet has asked. That wallet gets `underpriced`, and must ask again.
