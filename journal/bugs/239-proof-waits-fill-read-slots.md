# 239. When settlement stops, reads that wait for a proof keep out all other reads

- **State:** fixed
- **Found by:** an independent tester, as a lead
- **How it showed:** By reading, and in a test. Until an oracle counted as stale, each read of a pending verdict or a
  balance held one of a gateway's 256 connections for 3 s. Reads of final verdicts and of the signers had to wait behind
  them.
- **Cause:** Any number of reads could wait for the proof that the node is current.
- **Fix:** Only 64 may wait that long. The others are refused once the next proof is half a second overdue.
- **Cost:** During a change of settlement's leader, reads beyond the first 64 get `unavailable` instead of waiting.
- **Test:** `TestFewQueriesWaitForAProofWhileSettlementIsDown`, which fails without the fix.
