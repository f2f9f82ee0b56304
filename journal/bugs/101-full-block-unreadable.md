# 101. A nearly full block can never be read with its transactions

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** A block of 80,000 transfers got `overloaded`, "try again shortly", at every node and for ever.
- **Cause:** The server refused any result over 64 MiB, even a client's only one. The gateway also allowed only 5 s, and
  charged three times the answer's size.
- **Fix:** A lone result may have 127 MiB, which holds a full block of the default size. A larger one gets `too_large`,
  and its transactions can be read by position. The gateway allows 30 s for a whole block, and charges twice the size,
  since it does not parse the answer.
- **Cost:** One connection can hold a result of 127 MiB, within its address's limit on memory.
- **Test:** `TestALargeResultIsSentIfItIsAloneAndRefusedForGoodIfNoClientCouldReadIt`, which fails without the fix. The
  tester's script now passes.
