# 2462. After an override, a team can stage splits that its surety does not repay

- **State:** open
- **Found by:** an independent check, by reading, and then with a test of the rules
- **Kind:** attack
- **Known issue:** From an override until its chain's next promise, a team can stage splits that its surety neither repays nor owes (G52).
- **How it showed:** Long after an override, a chain that had had no promise since filled 50 positions with bound legs of its own. It spent the other
  legs' nonces, and reported the splits. The escrow paid 35 times `maxPenalty`, and the surety nothing.
- **Cause:** Every position before a chain's first statement after a skip counts as one whose statement may be lost, also in a block that opened
  after the override. The operator alone pays for those. By the rules, a successor's start is such a skip too.
- **Test:** `TestASuretyRepaysTheSplitsThatItsChainStagesAfterAnOverride` is expected to fail.
- **Still open:** No team can cause an override, and the [limits on such splits](../../docs/record.md#splits) hold. The rule could leave out blocks that were
  not yet promisable at the override. For the others, the record cannot tell a lost leg from a staged one. See also [bug 1518](1518-hostile-chain-takes-penalties.md).
