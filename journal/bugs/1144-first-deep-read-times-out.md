# 1144. The first read of an account 128 full blocks back may get `unavailable`

- **State:** limit
- **Found by:** `BenchmarkAnAccount128BlocksBack`, in which that read took 4.5 s of a gateway's 5 s
- **Cause:** [Each block's index is built on demand](../ethereum-specification.md#accounts-128-blocks-back).
- **Fix:** None. The answer is true, and what was built is kept, so asking again succeeds. Indexing at each seal would cost
  every busy chain 35 ms a block and 42 MiB, and leave the same wait after a restart. Indexing on several cores would let one
  public read take those from the chain, and only move the limit to a higher load.
- **Test:** none
