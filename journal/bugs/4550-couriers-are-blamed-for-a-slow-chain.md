# 4550. Couriers are blamed for a slow chain, and for the leader's full link

- **State:** fixed
- **Found by:** [runs on separate machines](../runs/machines-of-release-7.md), before any release had couriers
- **How it showed:** A chain whose host withheld half of its cores got a third of its legs twice, and refused up to 18,000 requests as `chain_lagging`. On a full link, the leader sent most legs itself.
- **Cause:** The leader took every late Pong for the [courier's](../the-leaders-link.md) failure, and sent all unconfirmed legs again at each change of way. The chain verified both copies at once.
- **Fix:** A courier answers each errand. The leader's patience follows its own queue, and it changes a sound way only when all legs are confirmed. A chain verifies one peer's legs at a time, and only new ones.
- **Cost:** One small message for each message of legs.
- **Since then:** The couriers are undone (bug 4506). The fix and its tests are in [their patch](../couriers.patch).
- **Test:** `TestAChainThatIsSlowByItselfIsNotSentItsLegsAgainAndAgain`, `TestCouriersTakeOverWhileTheLeadersLinkIsFull` and `TestLegsThatAnotherPeerHasJustBroughtAreNotVerifiedAgain`.
