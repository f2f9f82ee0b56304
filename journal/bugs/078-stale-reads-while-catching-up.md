# 78. A chain on an empty disk answers reads before it has caught up

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** A receipt that had been shown was null again, and nonces and `latest` went back, for up to 196 ms.
- **Cause:** A chain answered as soon as it agreed with settlement's final block, though it had shown later blocks.
- **Fix:** A chain answers `unavailable` until it has caught up. It shows only blocks that settlement has accepted (bug
  79), and it does not count as caught up without those, so nothing that it has shown can go back. A deposed leader
  could still cause that, which is bug 193.
- **Cost:** See bugs 79 and 4.
- **Test:** `TestAChainThatIsCatchingUpAnswersNoRead`, which fails without the fix. The tester's script no longer fits,
  because it waits for a block to be shown while the chain is cut from settlement. An adapted one holds the chain to
  whatever it did show, and adds a round without the cut. It fails on the old code, and passes now.
