# 99. After the sequencers were away for 30 s, the book counts honored promises as lost

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** After an outage of 36 s in which no promise broke, a healthy chain refused large penalties for five
  minutes.
- **Cause:** The book compared a block's deadline with the height at which it heard of the block's finality, and not
  with the height at which the block became final.
- **Fix:** `protocol.Inclusion` has `FinalAt`, and the book uses that. A block that really is final after its earliest
  deadline still counts as lost as a whole, even if a few of its promises have later deadlines.
- **Cost:** A new field in the settlement status, and so in the wire format, the book's entries and the oracle's
  checkpoint.
- **Test:** `TestABlockThatWasFinalInTimeIsNoLossHoweverLateTheBookHearsOfIt`, which fails without the fix. The tester's
  script now passes.
