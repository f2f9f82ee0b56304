# 8. A settlement member reports ready while far behind

- **State:** fixed
- **Found by:** reading the journal and the documents
- **How it showed:** An operator who waited for `/readyz` could restart the next member too early.
- **Cause:** Readiness meant only that the member had caught up once since its start.
- **Fix:** Twice in each block time a member proves that it is current: it asks the members where their logs end, and
  waits until it has applied and stored what a majority had. After eight block times without a proof it is not ready.
- **Cost:** A proof waits for one exchange between the members, and for the entries that are being committed. No member
  is ready while settlement has no majority. Two new messages between members.
- **Test:** `TestAMemberWithoutAMajorityGivesOnlyAnswersThatCannotChange`, which fails without the fix, and
  `TestTheEndIsFoundOnlyOnceTheLogsOfAMajorityAreApplied`.
