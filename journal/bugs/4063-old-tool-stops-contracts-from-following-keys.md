# 4063. One change of a signer by release 5's tool stops every contract from following the keys

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** The change had a number and no signature that a contract could check.
- **Cause:** Members took the old form of signature under release 6.
- **Fix:** They refuse it, as for bug 4028. A contract that is stuck behind such a change already must be given the present keys anew.
- **Cost:** As for bug 4028.
- **Test:** `TestAMemberTurnsAwayTheOrdersOfOlderTools`.
