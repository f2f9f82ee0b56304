# 414. A burst of sends from very many accounts stalls the SDK

- **State:** fixed
- **Found by:** an independent tester, by reading the code
- **How it showed:** Calling `send` once for each of 50,000 accounts held the event loop for 36 s, in which no other
  call of the process could be answered or claimed.
- **Cause:** Beyond 1,024 pipelines, each `send` looked at all of them for idle ones to drop.
- **Fix:** The client looks again only when the number of pipelines beyond 1,024 has doubled. The same burst takes 0.6
  s.
- **Cost:** After a burst, a client may keep up to twice as many pipelines as were busy at once.
- **Test:** "a burst from very many accounts does not look at all of them for each" in the SDK, which fails without the
  fix.
