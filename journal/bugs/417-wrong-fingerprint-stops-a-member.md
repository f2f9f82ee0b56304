# 417. A wrong fingerprint of a pruned block makes one history pass for two

- **State:** fixed
- **Found by:** reading the code
- **How it showed:** In a unit test, one bad bit in `record.fingerprints` made the records of two healthy members differ.
  On that result a member that joins stops with `two different records`, and a unanimous election waits. An entry that
  was left from the ring's previous round did the same.
- **Cause:** The file had no checksums, because at first a fingerprint could only confirm a block. Since bugs 368 and
  385, it can also contradict one.
- **Fix:** Each entry has a checksum, which covers the block's number. An entry that fails it counts as unknown.
- **Cost:** The file is now `fingerprints/record`, and takes up to 48 MiB instead of 32. The old file cannot be checked,
  and is deleted. So a node that returns with a record which the others had pruned by the upgrade sets that record aside.
- **Test:** `TestAWrongFingerprintContradictsNothing`, which fails if the checksum is ignored.
