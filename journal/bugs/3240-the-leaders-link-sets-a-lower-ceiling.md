# 3240. On slow links, the leader carries less than in release 5

- **State:** open
- **Found by:** [runs on separate machines](../runs/machines-of-release-6.md)
- **Kind:** slow or stopped
- **Known issue:** The leader sends 2,260 bytes for each request. Where its link is the limit, a network serves about two thirds of what release 5 did.
- **No test:** It is a rate, which depends on the machines.
- **How it showed:** Of 100,000 requests a second, 56,000 and 53,000 were served. Release 5 reached about 85,000 on the same machines.
- **Cause:** [Frames take one path](../one-path.md). Release 5 had a second, on which the gateways sent them to the followers, who delivered the legs.
- **Fix:** None. Followers could always deliver the legs, if entries carried the gateways' hints. Or gateways could always copy their frames.
- **Cost:** none
- **Test:** None.
