# 1391. With 100,000 funded addresses, the oracle never became ready

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** No balance or verdict could be read.
- **Cause:** Each request to a member hashed the whole genesis. Each `/status` also read the file, and each sum of a chain's
  supply went through `alloc`.
- **Fix:** A genesis that has been loaded works out its hash and its sums once. A large file is read again only when its
  size or time has changed.
- **Cost:** Each node and each command still reads the whole genesis when it starts. With 3 million addresses
  that took about 30 s of a core, and a node then had 0.4 to 1.1 GB. It idled, promised and judged as usual.
- **Test:** `TestAFrozenGenesisGoesThroughItsAllocOnce`
