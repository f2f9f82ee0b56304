# 1597. A successor can misplace ether once most members have lost data

- **State:** partly fixed
- **Found by:** an independent review of the tests
- **Kind:** loss
- **Known issue:** Once most members have lost data, a successor can misplace ether (G51).
- **How it showed:** The members and oracles went back to before a penalty that its owner had paid out. The plan asked
  for `--misplace-ether`. The simulation gave that flag whenever asked, and then left the sum of payouts unchecked.
- **Cause:** A chain's header lists its payouts, but not the penalties that they came from. That ether exists twice
  until the penalty is claimed again.
- **Fix:** The escrow now pays that ether, so it exists once; see bug 1555. The plan still asks for the flag: a lost penalty
  and a lost removal of a chain, with an old `network.toml`, leave the same disks, and in the second case the escrow is the
  wrong payer. Payouts whose headers no disk has cannot be put right by any rule.
  The judge now fails a plan that asks for the flag while most members have their data, and
  counts every other. The payouts must add up, unless the plan has announced a difference in that direction. An
  account's unlisted penalties must be, to the wei, those of some of its unanswered requests. Lateness is judged by the
  old record wherever a reader saw the block become final, and the other legs are counted.
- **Test:** `TestASuccessorPutsAllEtherWhereItBelongs` is expected to fail.
- **What remains:** If the end of the record is on no disk, a successor may be unable to put all ether where it belongs.
  The plan lists each case, and goes on only with `--misplace-ether`.
