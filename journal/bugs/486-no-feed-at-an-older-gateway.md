# 486. At a gateway of an earlier version, a client has no feed

- **State:** limit
- **Found by:** an independent tester, who attacked the fix of bug 386
- **How it showed:** At gateways of e44c46c, with the public limits, one account paid 400 times a second and waited for
  each verdict. About a quarter of the payments got `rate_limited`, as they do with the client of e44c46c. The client
  with a feed for each beneficiary had none refused.
- **Cause:** The one feed of bug 386 sends a list of beneficiaries, which such a gateway refuses.
- **Fix:** None is needed any more. A release works with the one before it, and the gateways of 818bb0a take the list.
- **Cost:** none
- **Test:** None. The test against a gateway of e44c46c is deleted.
- **Ended:** No supported client meets such a gateway any more.
- **Checked again:** The fault lies in gateways from before the first release, which no later program can change.
