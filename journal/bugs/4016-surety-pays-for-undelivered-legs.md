# 4016. An honest team's surety pays for a leg that died with the sequencers

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** A chain was cut from the sequencers just before a promise, and they died 2.5 s later. The promise broke, and the surety
  repaid it.
- **Cause:** The record takes a leg as delivered a second after its statement. But a chain asked the members to relay it only once its block
  was a second overdue, and a relay could have only legs that were due.
- **Fix:** A chain asks as soon as all sequencers have been silent for 300 ms. It sends a key, for which it vouches with its certificate,
  and gets all its legs encrypted under that. So no relay reads a leg early, and the promise does not break. A member of release 6 passes
  all that on unchanged.
- **Cost:** When all sequencers fall silent, each chain asks each member about three more times. The question and the answer have new
  fields.
- **Test:** `TestLegsReachACutChainBeforeTheSequencersDie` and `TestOnlyItsChainCanReadALegThatIsNotDue`.
