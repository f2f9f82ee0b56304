# 1573. An offline check accepts a key that was retired after its list of signers was saved

- **State:** limit
- **Found by:** a review of the documented limits
- **How it showed:** `Network.Check` and `checkReceipt` accept a deadline beyond the time for which the saved signers
  are sure to bind. Bugs 92, 217 and 370 leave similar cases: an old settlement block hides an early deadline, and a
  retired key can forge a promise that lies wholly in the past.
- **Cause:** An offline check cannot know what has happened since its network was saved. The clients' own checks apply
  the limit, so a gateway's old list cannot deceive them.
- **Fix:** None is possible. Take two runs, in one of which the key is retired after the saving. The key signs the same
  receipt in both, so the check has the same inputs. It must accept the forgery or reject the honest receipt, which was
  bug 92.
- **Test:** `TestACheckAgainstAnOldListOfSignersRejectsWhatTheyMayNotBind` is expected to fail.
- **Limit:** Before you act on a new receipt, check it against a network that is at most two minutes old.
