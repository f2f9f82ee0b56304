# 28. A replica that reads slowly is dialled again and again

- **State:** fixed
- **Found by:** reading the journal and the documents
- **How it showed:** The documents listed it, and that a silently dropped idle connection showed only at the next burst.
- **Cause:** TCP's user timeout of 1.5 s also ends a connection whose reader is merely slow, and a slow reader leaves
  each of eight stripes full for long. Keep-alive was off, because one lost probe would trip that timeout.
- **Fix:** Between replicas the kernel's timeout is now a minute, and idle stripes are probed. The link itself ends the
  connection when a retransmission or probe has had no answer for 1.5 s.
- **Cost:** A replica that was paused for under a minute now reads the messages that waited for it.
- **Test:** `TestAReplicaThatReadsSlowlyLosesNoMessage` and `TestALinkIsDialledAgainIfAnIdleStripeIsDroppedSilently`,
  which fail without the fix.
