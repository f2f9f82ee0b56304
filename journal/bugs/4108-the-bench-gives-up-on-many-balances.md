# 4108. With 70,000 broken promises, the bench gives up reading the balances

- **State:** fixed
- **Found by:** an independent check on separate machines
- **How it showed:** The run failed its own audit as incomplete.
- **Cause:** By reading: one failed call among the 70,000 began the whole reading anew. The run's logs were not at hand.
- **Fix:** The reading goes on with the balances that are left.
- **Cost:** none
- **Test:** `TestAFailedCallDoesNotBeginTheReadingOfTheBalancesAnew`. That run has not been played again.
