# 5181. `replace` sends one side of a swap alone, if a leg has a gas price

- **State:** fixed
- **Found by:** an independent check of the fix of bug 5063
- **How it showed:** Bob's draft gave one of Alice's two legs a `gasPrice`, and chose the other's tip. `bindBundle` accepted it. He never signed, and her
  `keelhaul replace` paid him 6 ether for nothing.
- **Cause:** The SDK counted such a leg as tag 0 when it looked for the mark of a whole bundle, and Go counted twice its price.
- **Fix:** In both clients, legs bear the mark only if all are of type 2. `bindBundle` refuses other types (bug 5180), and reads a swap's fees from
  the legs' encodings, as a renewal will.
- **Cost:** None.
- **Test:** `TestALegWithAGasPriceBearsNoMark`, and its like in `sdk/test/renewal-fees.test.ts`. Both fail without the fix.
