# 1565. A promise is broken and paid, and its transaction lands afterwards

- **State:** limit
- **Found by:** a review of the documented limits
- **How it showed:** A chain that was away for over 30 s seals its overdue blocks with their legs. A user who has paid anew
  pays twice.
- **Cause:** The verdict comes at the deadline, whether or not the chain has sealed.
- **Fix:** The look-up of a broken promise says of each leg whether it has `landed`, has `missed` or is `open`, and so do
  both clients and `keelhaul lookup`. No answer says `missed` or `promise_broken` without proof.
- **Attempt:** [A patch](../voiding-paid-legs.patch) has a chain undo its unsealed legs once all their deadlines have
  passed. In a unit test, that voided the leg after a halt. It failed in three ways. A block that was sealed in time,
  and then cut off from settlement, kept its leg. So did a block in which another leg has a later deadline, since a
  chain knows only a block's first and last deadlines. And after a restart the chain had to be rebuilt, because its log
  has no record that undoes a leg. The first needs a rule by which settlement rejects a late block, and the others need
  new formats. A voided leg would also split a bundle whose other legs have landed. The patch was not run on real
  processes.
- **Test:** `TestEveryEntranceTellsTheFateOfAnOldRequest`, `TestAPlainLookUpCallsNoLegMissedThatHasLandedOrMay` and `TestAPromiseWhoseLegLandsLateIsNotCalledBroken`.
- **Later:** With `{exact: true}`, the stage is `broken` only if every leg has missed, and otherwise `paid`. Both clients and
  `keelhaul lookup` report that. The form without the option keeps its values, since the API's shapes are fixed. To be sure that
  a leg never lands, its sender uses its nonce. See [replacing-by-nonce.md](../replacing-by-nonce.md).
- **Limit:** No form of the look-up calls a leg dead that can land. The plain form's `broken` is true of the *promise*, whose penalty has been paid, and
  every such answer has `legs`, which says `landed` or `open` of such a transaction. Release 5 documents just that, and says to pay anew only for a
  leg that has `missed`. Both clients and the command line ask in the plain form, and report `paid`.
  - **No other stage would do.** Release 5 says that a promise ends as `final` or `broken`, so its programs wait for one of the two. Take a promise that was paid,
    and whose leg has landed since. Nothing about it will ever change. `final` would say that it was honored, which is false. Any third stage,
    an error or null would leave those programs waiting for ever. Only `broken` is left.
  - **The leg cannot be kept from landing.** Take two runs in which a chain seals the leg's block in time, and shows it to its users. In one it then loses
    its link to settlement until after the deadline. The chain cannot tell them apart when it seals, so it shows the block in both. Settlement cannot tell the
    second run from one with a dead chain, so it pays at the deadline. Either a block that was shown is then undone, with all its other legs, or the paid leg lands.
