# 1573. An offline check accepts a key that was retired after its list of signers was saved

- **State:** limit
- **Found by:** a review of the documented limits
- **How it showed:** `Network.Check` and `checkReceipt` accept a deadline beyond the time for which the saved signers
  are sure to bind. Bugs 92, 217 and 370 leave similar cases: an old settlement block hides an early deadline, and a
  retired key can forge a promise that lies wholly in the past.
- **Cause:** An offline check cannot know what has happened since its network was saved. The clients' own checks apply
  the limit, so a gateway's old list cannot deceive them.
- **Fix:** Both checks apply the limit if they are given the receipt's time of arrival, and the network names a settlement
  block. That is the call of a program that acts on a new receipt. The error asks for a newer network.
- **Cost:** Such a call also rejects an honest receipt if its network is over about three minutes old.
- **Later:** An offline check returns the settlement block as of which it holds, and says whether a retirement since then could
  void this receipt: `CheckAsOf` and `VerifyAsOf` in Go, `checkReceipt` and `verifyReceiptAsOf` in the SDK, and `keelhaul verify`.
- **Limit:** Without the time of arrival, the key is accepted. Take two runs, in one of which it is retired after
  the saving. It signs the same receipt in both, so the check must accept the forgery or reject the honest receipt, and G7
  says that the honest one verifies offline.
- **Test:** `TestACheckAgainstAnOldListOfSignersRejectsWhatTheyMayNotBind`, which fails without the fix, and its counterpart
  in the SDK.
