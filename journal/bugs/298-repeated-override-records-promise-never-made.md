# 298. An override that is run a second time records promises that were never made

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** Only a deposed leader's disk survived, and the first override failed because settlement was down.
  After the second, five promises that nobody had signed were recorded under the numbers of real receipts, and paid,
  although a chain that knew better was up.
- **Cause:** The fix of bug 262 compared the witnesses' answers with the last entry from before the current override.
  That was the first override's empty entry, whose term is above those of the lost log.
- **Fix:** The answers are compared with the last entry of the era in which the held requests got their block windows.
- **Cost:** none
- **Test:** `TestARepeatedOverrideRecordsNoPromiseThatWasNeverSigned`, which fails without the fix. The tester's script
  now passes.
