# 273. One flipped bit in the length of a file's last log record loses a chain's transactions

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** After the restart, the receipts of that record's transactions could no longer be read.
- **Cause:** The fix of bug 52 finds a record with a damaged length by its checksum, but only if a valid record follows
  in the same file. It also skipped the record if the wrong length still led to the next one.
- **Fix:** The search by checksum comes first, and also accepts a record whose length is wrong in only one byte. Wider
  damage to a file's last record still loses that record, as bug 52 says.
  Two damaged lengths in a row are searched for in the same way, which no test covers.
- **Cost:** none
- **Test:** `TestARecordWithABadLengthIsSetAsideWhereverItLies`, which fails without the fix. The tester's script now
  passes.
