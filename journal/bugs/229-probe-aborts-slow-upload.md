# 229. On a slow uplink with a deep queue, a large request always ends in `outcome_unknown`

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** At 400 kbit/s, behind a queue of 256 packets, the client gave up a request of 1 MB after 18 s,
  while the upload was moving at full speed.
- **Cause:** The probes of bug 208's fix wait in the queue behind the upload, and had only 5 s.
- **Fix:** In both clients only the first probe, which starts with the upload, has 5 s. Later ones have 30 s.
- **Cost:** A node that stops during the retry of a large call is left after up to 32 s instead of 7 s. A link that
  delays even the first probe by 5 s still counts as silent.
- **Test:** `TestAProbeThatQueuesBehindTheUploadDoesNotEndIt` and its counterpart in the SDK, which fail without the
  fix. The tester's script, which uses the Go client, now passes.
