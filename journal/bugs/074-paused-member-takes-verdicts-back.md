# 74. While one settlement member is paused, gateways call recorded promises `unknown`, and take verdicts back

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** For up to 1.4 s, an oracle whose member was paused answered from its old head.
- **Cause:** An oracle took itself for current for 8 s after each block.
- **Fix:** An answer that can change waits for a proof that begins after the question came. The oracle asks the members
  for the record's end, which a member names only with a proof of its own (bug 8), and waits until it has that block.
  Without a proof in 3 s the answer is `unavailable`.
- **Cost:** Such an answer waits for one exchange with the members, and for the entries that are being committed. It is
  `unavailable` while settlement has no majority.
- **Test:** `TestAStoreThatWasCurrentAMomentAgoWaitsForTheBlocksThatOthersHave`, which fails without the fix. The
  tester's script now passes.
