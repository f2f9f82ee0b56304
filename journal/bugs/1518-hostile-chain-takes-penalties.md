# 1518. A hostile chain can take penalties, and fill the sequencers' tables

- **State:** partly fixed
- **Found by:** an independent check, by reading
- **Kind:** attack
- **In short:** A hostile chain can stage splits for 20 ether beyond its surety.
- **Known issue:** A hostile chain can stage splits for 20 ether beyond its surety (G52).
- **How it showed:** A chain with a surety staged splits for 20 ether in each look-back, and topped its surety up by a few
  wei. Its answers to an import had no end. It was also reported as 1556.
- **Cause:** A surety forgot what it could not repay, and the leader took any number of chunks.
- **Fix:** From release 5 on, the surety owes the rest, and covers nothing until that is paid. The leader imports at most
  twice `max_accounts` from one chain, or 100 million if that is more. A larger chain stays closed.
- **Cost:** A field in the checkpoint.
- **Test:** `TestASuretyOwesTheSplitsThatItCouldNotRepay` and `TestAChainCannotFillTheSequencersByAnImport` failed before
  the fix. A part of the first is expected to fail.
- **Still open:** A team that gives its chain up keeps the splits of one look-back. To reserve those from each surety would
  close every chain whose surety is below 20 ether. A chain without a surety is the operator's own, whose keys are trusted.
  An import can still reach the limit on accounts.
