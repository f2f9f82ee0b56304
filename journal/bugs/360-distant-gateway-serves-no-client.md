# 360. A gateway that is far from the other nodes serves no client

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** With a round trip of 300 ms to the other nodes, a gateway was ready, but `keelhaul_network` always
  failed with `unavailable`, so neither client could start.
- **Cause:** The list of signers takes three calls in a row, and each source was given up after 750 ms for all three.
- **Fix:** After 750 ms the next source is asked too, and the first goes on. If the gateway has no recent list to serve,
  it waits for them for up to 6 s, like any relayed call. The clients leave a gateway that is silent for 2 s, which
  these calls reach at a round trip of about 500 ms.
- **Cost:** While all oracles and members are silent, and the last list is over 10 s old, `keelhaul_network` fails after
  6 s instead of 1.5 s.
- **Test:** `TestADistantSourceOfTheSignersIsWaitedFor`, which fails without the fix.
