# 4506. A follower that fell silent before an outage tripled the receipts that broke

- **State:** fixed
- **Found by:** an independent check of the forwarded legs, which had caused it
- **How it showed:** One follower was paused, and 50 ms later all sequencers were killed for 34 s. Up to 84 ms of a chain's legs missed their block, where G22 allows about 25. All were paid.
- **Cause:** The leader gave legs to that follower, and took them back only after 40 ms. It gave receipts all the while.
- **Fix:** [The couriers are undone](../the-leaders-link.md#why-the-couriers-were-undone). That costs 550 bytes of the leader's link for each request.
- **Test:** The code is deleted. The check's case broke at most 36 ms of legs on release 6, whose way of delivery this is.
