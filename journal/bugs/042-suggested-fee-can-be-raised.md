# 42. Anyone can raise the suggested fee cheaply, or get wallets refused that pay it

- **State:** open
- **Found by:** reading the journal and the documents
- **How it showed:** The documents listed it: 0.05 ether raises the suggestion 64 times, and up to 23% of wallets that
  took 3 s to send were refused, against G15.
- **Cause:** A wallet asks for a price before it names its recipient, so the suggestion covers the most expensive one.
  And the price can rise between the question and the request.
- **Fix:** Not attempted. With one price that anyone may pay, the two halves pull against each other. If the book
  honored a suggestion for some seconds, the attacker would pay it too, and fill the space at the old price, which is
  what G15 forbids. If the suggestion covered any rise, every wallet would always pay the attack's price. A remedy needs
  a quote that is bound to its asker and reserves space, which is a new feature that unchanged wallets (G43) cannot use.
- **Cost:** none
- **Test:** `TestASuggestedFeeStillAdmitsATransferAfterAnAttackerHasMoved` is expected to fail.
- **Known issue:** An attacker can cheaply raise the fee that wallets are told to pay, or raise the price just after a
  wallet has asked. That wallet gets `underpriced`, and must ask again.
