# 119. Once a network has been stopped for hours, a chain that later loses its disk can never rebuild

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** After a stop of 8 h, every attempt ended in a timeout.
- **Cause:** A member decoded a whole settlement block for each of the thousands of chain blocks in it. A transfer sent
  nothing until 256 KiB were buffered, and the reader gave up after 5 s. No progress was kept.
- **Fix:** A settlement block is decoded once. Every transfer sends what it has after a second, which also covers a
  quiet chain on a busy network. A rebuild goes on from the blocks that it has.
- **Cost:** none
- **Test:** `TestAChainsBlocksAreSentWithOneReadOfEachSettlementBlock` and
  `TestASlowTransferSendsWhatItHasBeforeTheReaderGivesUp`, which fail without the fix. The tester's script now passes:
  the chain was back in 0.7 s.
