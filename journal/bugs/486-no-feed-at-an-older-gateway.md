# 486. At a gateway of an earlier version, a client has no feed

- **State:** open
- **Found by:** an independent tester, who attacked the fix of bug 386
- **How it showed:** At gateways of e44c46c, with the public limits, one account paid 400 times a second and waited for
  each verdict. About a quarter of the payments got `rate_limited`, as they do with the client of e44c46c. The client
  with a feed for each beneficiary had none refused.
- **Cause:** The one feed of bug 386 sends a list of beneficiaries, which such a gateway refuses.
- **Fix:** None in the clients, and none was tried. It ends when the gateways are upgraded. Falling back to a feed for
  each beneficiary would keep both designs in both clients, the older with its own faults (bugs 386 and 449).
- **Cost:** none
- **Test:** `TestManyWaitsGetTheirVerdictsAtAnOlderGateway`, which is expected to fail.
- **Known issue:** At a gateway of an earlier version, a client's waits share no feed, so at over half of its rate limit
  it reads few verdicts, and has payments refused. Upgrade the gateways before the clients.
