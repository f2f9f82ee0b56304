# 1601. A wallet's "nonce too low" takes about ten round trips to its chain

- **State:** partly fixed
- **Found by:** the simulation of whole nodes, once its judge was strict
- **Kind:** missed answer
- **Known issue:** A wallet's "nonce too low" takes two round trips to its chain, and more while legs are on their way there.
- **How it showed:** On a healthy network with a chain 25 ms away, the refusal took 0.5 s, in about one seed of 70. The
  judge had started a new clock after each refusal for a nonce. It now times one wait, until the promise.
- **Cause:** The gateway first rules out that the same transaction was paid. It put its questions to the chain one
  after another.
- **Fix:** Once the chain has said that it lacks the transaction, the other four questions go at once. The receipt and the latest payment tell only
  of old blocks, so they need not wait for the legs on their way, and the chain itself checks that it has those before it denies the hash.
  Leaving out one question and asking two at once had not been enough: with a chain 40 ms away, the wallet still waited 530 ms.
- **Cost:** Such a check has up to four reads under way in place of one, and a few more in all if the legs are late. While a chain's standby is silent, it can then take 250 ms longer.
- **Test:** `TestAWalletWithAStaleNonceIsServedWithinHalfASecond` is expected to fail. It passed on four networks right after the fix, but an independent check
  then saw waits of up to 616 ms on the same four. No test guards what the fix has gained.
- **Still open:** One method of the chain could answer all questions in one round trip. The judge of other stories still allows 12 round trips and
  100 ms for that refusal, and counts it: too few seeds were played to take that out.
