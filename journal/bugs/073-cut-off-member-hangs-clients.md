# 73. One settlement member that is cut off makes both clients hang, and call honored promises `unknown`

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** The member answered `pending`, `unknown` and "no new events" from its frozen record for as long as
  the partition lasted.
- **Cause:** Only an oracle could become stale. The clients leave a node only when it fails.
- **Fix:** A member gives an answer that can change only after the proof of bug 8, begun after the question came; for an
  empty page of events the proof may be one block old. Otherwise it answers `unavailable`, and the clients ask the next
  node.
- **Cost:** Such an answer waits for one exchange between the members, and for the entries that are being committed. It
  is `unavailable` while settlement has no majority. Two new messages between members.
- **Test:** `TestAMemberWithoutAMajorityGivesOnlyAnswersThatCannotChange`, which fails without the fix. The tester's
  script now passes for both clients.
