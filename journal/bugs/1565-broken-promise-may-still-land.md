# 1565. A promise is broken and paid, and its transaction lands afterwards

- **State:** partly fixed
- **Found by:** a review of the documented limits
- **Kind:** wrong answer
- **Known issue:** The transaction of a promise that is broken and paid can still land, and without `{exact: true}` its look-up says
  `broken`. Check each leg before you pay anew (G2).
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
- **Test:** `TestEveryEntranceTellsTheFateOfAnOldRequest` and `TestAPromiseWhoseLegLandsLateIsNotCalledBroken`.
- **Later:** With `{exact: true}`, the stage is `broken` only if every leg has missed, and otherwise `paid`. Both clients and
  `keelhaul lookup` report that. The form without the option keeps its values, since the API's shapes are fixed. To be sure that
  a leg never lands, its sender uses its nonce. See [replacing-by-nonce.md](../replacing-by-nonce.md).
- **Weighed:** The plain look-up could say `paid` only once every leg has landed. But it would say `broken` before that, and again while
  the chain is silent, so its stage would go back (G54). Only the stages of `exact` avoid that. Release 5 documents `broken` for those cases, so
  making them the default would leave its programs waiting for ever. It needs a release that may break the API.
- **Still open:** The leg still lands, and the attempt names fixes that were not built. For the look-up without the option,
  `TestAPlainLookUpDoesNotCallAPromiseBrokenWhoseLegHasLanded` is expected to fail.
