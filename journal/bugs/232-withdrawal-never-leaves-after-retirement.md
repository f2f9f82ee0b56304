# 232. An operator who has retired every key can never withdraw its escrow

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** The operator retired all three keys, and announced a withdrawal. It was still held 140 blocks after
  it was due, with every node running and nothing reserved.
- **Cause:** Since the fix of bug 149, a withdrawal is held until a sequencer's book has seen its announcement. A book
  learns of settlement only from the log, and a leader without an active key proposed nothing.
- **Fix:** While a withdrawal is announced, such a leader proposes each new settlement status, in an entry without
  requests. A leader that lacks promises, or has an override to carry out, still proposes nothing, because its promise
  log may be incomplete. Withdrawals also still wait while the sequencers run and cannot elect a leader.
- **Cost:** none
- **Test:** `TestTheBooksSeeAWithdrawalThatIsAnnouncedAfterEveryKeyIsRetired`, which fails without the fix. The tester's
  script now passes.
