# 1530. A simulated successor once called a promise honored whose leg had not landed

- **State:** open
- **Found by:** the simulation
- **Kind:** wrong answer
- **Known issue:** A simulated successor once called a promise honored whose leg had not landed. That was never seen
  again (G1).
- **No test:** No way to cause it is known.
- **How it showed:** One seed of disasters failed, and did not replay. Four other seeds failed without a diagnosis.
- **Cause:** Not known. Bug 700 had this symptom, and was fixed later.
- **Fix:** None. At `9b410d50`, 120 further seeds of disasters, with 22 successors and 13,526 verdicts, showed no violation.
- **Cost:** None.
- **Test:** None, since no way to cause it is known.
