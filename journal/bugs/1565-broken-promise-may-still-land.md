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
- **Later:** The stage is `broken` only if every leg has missed, and otherwise `paid`. Release 6 said so only with `{exact: true}`, so that
  no program would wait for ever for `final` or `broken`. But such a program is the very one that pays twice, so since release 7 the plain form says
  it too. Both clients of release 6 pass `paid` on, and the changelog tells other programs. To be sure that
  a leg never lands, its sender uses its nonce. See [replacing-by-nonce.md](../replacing-by-nonce.md).
- **Limit:** No form of the look-up says `broken` of a leg that has landed or can land. But a promise can be paid, and its leg still land.
  - **The leg cannot be kept from landing.** Take two runs in which a chain seals the leg's block in time, and shows it to its users. In one it then loses
    its link to settlement until after the deadline. The chain cannot tell them apart when it seals, so it shows the block in both. Settlement cannot tell the
    second run from one with a dead chain, so it pays at the deadline. Either a block that was shown is then undone, with all its other legs, or the paid leg lands.
