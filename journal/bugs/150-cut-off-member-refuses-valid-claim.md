# 150. After a key rotation, a settlement member that is cut off refuses a valid claim

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** The member answered `invalid_receipt` for a receipt of the new key.
- **Cause:** It refused actions from its own state, without knowing that the state was current.
- **Fix:** A member refuses a claim, conflict or operator transaction only after the proof of bug 8, begun after the
  call came. Otherwise it answers `unavailable`.
- **Cost:** A refusal waits for one exchange between the members.
- **Test:** `TestAMemberWithoutAMajorityGivesOnlyAnswersThatCannotChange`, which fails without the fix. The tester's
  script now passes.
