# 218. After two large bundles have spilled, the base fee is refused although the first block has room

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** With 13% of the first open block free, two bundles went to the next block. A transfer at the base
  fee then got `underpriced`.
- **Cause:** The fix of bug 164 counted every request after the next block's first as having used the room left behind,
  even one that did not fit there and paid the surcharge.
- **Fix:** A block counts the space that it sold as room left behind, and only that space uses the room up.
- **Cost:** A change of the book's rules, and of the meaning of two fields of its checkpoint. Both are new since the
  last release, so their versions stay as bug 164's fix left them.
- **Test:** `TestRequestsThatPaidTheSurchargeUseNoneOfTheRoomLeftBehind`, which fails without the fix. The tester's
  script now passes.
