# 1144. The first read of an account 128 full blocks back could get `unavailable`

- **State:** fixed
- **Found by:** `BenchmarkAnAccount128BlocksBack`
- **How it showed:** That read took 4.5 s of a gateway's 5 s.
- **Cause:** [Each block's index is built on demand](../ethereum-specification.md#accounts-128-blocks-back).
- **Fix:** A gateway gives 20 s to a read of an account at a numbered block. Indexing at each seal would cost every busy
  chain 35 ms a block and 42 MiB.
- **Cost:** Such a read takes that long to fail while a lone chain is paused.
- **Test:** `TestAReadOfAPastAccountMayTakeLongerThanOthers`
