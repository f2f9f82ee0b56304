# 5063. `replace` sends one side of two swaps alone, if the counterparty has chosen their fees

- **State:** fixed
- **Found by:** an independent check
- **How it showed:** Bob drafted two swaps whose legs of Alice's together bore the mark of a whole bundle, and signed neither. She gave both
  stuck legs to one `replace`, which paid him 6 ether for nothing.
- **Cause:** A renewal added up the tags of legs with different bindings. And binding checked only all of a sender's legs, while a renewal
  may get some of them, and itself drops one that repeats a nonce.
- **Fix:** In both clients, the mark counts only on legs of one binding, and binding refuses a swap in which any selection of one sender's legs bears it.
  It also refuses a swap of over 16 legs, which no gateway accepts.
- **Cost:** Binding tries up to 32,768 selections. With 15 legs of one sender that have random fees, one swap in 500 needs a fee changed by a wei.
- **Test:** `TestTheSidesOfTwoSwapsDoNotPassForAWholeBundle` and `TestNoPartOfOneSideOfASwapMayPassForAWholeBundle`, and their likes in
  `sdk/test/unknown.test.ts`. All fail without the fix.
