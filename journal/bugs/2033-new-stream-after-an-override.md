# 2033. A stream that is opened just after an override ends with `pruned`

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** Over a slow link, a stream that was opened 1 s after an override ended at once.
- **Cause:** The fix of bug 1909 adds the client's timeout to `ageMs`, which reached back over the override.
- **Fix:** After `pruned`, both clients ask once more, and add only one and a half times what that attempt took.
- **Cost:** One more subscription. A stream that is opened before the override, or within about a round trip after it,
  still ends, as G53 says of streams that cross one.
- **Test:** `TestAStreamThatStartsLateReachesBackOverNoOverride`
