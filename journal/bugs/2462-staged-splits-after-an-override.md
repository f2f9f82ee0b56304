# 2462. After an override, a team can stage splits that its surety does not repay

- **State:** fixed
- **Found by:** an independent check, by reading, and then with a test of the rules
- **How it showed:** Long after an override, a chain that had had no promise since filled 50 positions with bound legs of its own. It spent the other
  legs' nonces, and reported the splits. The escrow paid 35 times `maxPenalty`, and the surety nothing.
- **Cause:** Every position before a chain's first statement after a skip counts as one whose statement may be lost, also in a block that opened
  after the override. The operator alone pays for those. By the rules, a successor's start is such a skip too.
- **Test:** `TestATeamGainsNothingFromSplitsThatItStagesAfterAnOverride` and `TestOnAChainWithASuretyOnlyItsReceiptPaysALostBundle`.
- **Fix:** On a chain with a surety, a split across an override is paid only by its receipt, as under release 5. A lost leg and a
  staged one leave the same record. So if the operator pays, a team gains, and if the surety does, an honest team pays for the
  operator's loss. To leave out only the blocks that opened after the override would narrow the first, and not end it.
  The surety first counted as of the report, so a dishonest operator escaped the payment by pledging 1 wei. From release 7 on, a first surety notes
  its chain's last final block, and concerns only later ones. `TestASuretyThatIsPledgedAfterASplitDoesNotKeepItFromBeingPaid` failed before.
- **Cost:** On a chain that had a surety at the time, a user who never got the receipt is not paid for such a split. Release 5 never made that payment.
