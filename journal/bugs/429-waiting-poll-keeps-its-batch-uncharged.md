# 429. A poll that waits keeps the other answers of its batch in memory, uncharged

- **State:** fixed
- **Found by:** an independent tester
- **How it showed:** One address sent batches of one poll, which waited for the rate limit, and 255 calls that were
  refused at once. It took a gateway to 951 MiB, although an address may hold 256 (S21). With the fix it is 377 MiB.
- **Cause:** A batch of up to 256 calls was charged for its answers only if earlier answers were unread. Those that wait
  for the last call of their batch did not count, and a connection can have 16,000.
- **Fix:** A batch that has any call but a send is charged for its answers once more than 256 calls of its connection
  are under way. A send waits only for seconds, and only in a batch that has passed the rate limit.
- **Cost:** Such a batch counts with 1 KiB a call. If its client has no memory left, the connection is closed.
- **Test:** `TestAnswersThatWaitForAnotherCallOfTheirBatchAreCharged`, which fails without the fix. The tester's script
  now passes.
