# 4241. A record of release 6 is judged differently

- **State:** fixed
- **Found by:** an independent check, before any release had the bug
- **How it showed:** Release 6 had removed an empty chain, and returned its pending payout. The new program could not replay that, and a rebuilt member gave another balance than the others.
- **Cause:** As in bug 4240: the fix of bug 3300 changed a rule of release 6.
- **Fix:** The rule begins with release 7, under which every new successor starts.
- **Cost:** none
- **Test:** `TestInARecordOfRelease6AnEmptyChainsPayoutsGoBack`
