# 433. With viem's `fallback`, a payment that is made can end in "Try increasing the nonce"

- **State:** limit
- **Found by:** an independent tester
- **How it showed:** The first gateway's answer was lost, and `fallback` sent the transaction to the second.
  `sendTransaction` threw `NonceTooLowError`, and the payee had the ether.
- **Cause:** Since the fix of bug 60 a repeat gets "already known", as at an Ethereum node. That is true, but viem has
  one error for those words and for "nonce too low", whatever the node.
- **Fix:** None is possible without a worse bug. The second gateway gets the same call as for ethers' second payment in
  bug 60, so it cannot tell the two apart, and has three answers. (1) The hash is bug 60: lost payments, with no fault.
  (2) An error with the words "already known" is this bug. (3) An error without them was tried on the real system, with
  the message "already_known: promise 1, …". viem no longer advised a higher nonce, but said "Transaction creation
  failed." of the payment that was made, which is as wrong. And the errors of ethers and `cast`, which pass the message
  on, lost the words by which software knows that its transaction was accepted. So the attempt was dropped. A message
  with the words escapes viem's advice only if it also passes for a revert, a wrong fee or a nonce that is too high, all
  of which are false too. The error's `details` have the gateway's own advice. Nor can a repeat get the hash if the
  first answer was not delivered. The answer is lost after its gateway has written it, and HTTP acknowledges no answer,
  so no node knows of the loss. An attempt gave a repeat the hash if the first call had been canceled before its answer. In
  a test it missed a client's closing, which looks like that of a client that closes its sending side and still reads the
  hash. It could not help at a second gateway either, and was dropped. The SDK's `keelhaulTransport`
  replaces viem's advice by a true one, with the hash. `sdk/test/transport.test.ts` shows that.
- **Cost:** none
- **Test:** `TestViemDoesNotTakeARepeatForASpentNonce`, which is expected to fail.
- **Limit:** viem reports "already known" as `NonceTooLowError`, and advises a higher nonce. Without `keelhaulTransport`, and with its `fallback`
  transport, or a proxy that retries, that can be the only answer for a payment that is made. If the error's `details`
  say "already known", do not sign the payment again.
- **Reviewed:** An independent review proposed that the SDK's transport return the hash for "already known" on a retry. Take two runs in which the
  first answer is lost. In one it was the hash. In the other it was "already known", since another wallet client of the key had made an equal payment
  with that nonce. The transport sees the same in both, and the hash in the second run is bug 60: two payments confirmed, one made. So it throws
  `AlreadySentError` with the hash, which is true of both. No report has been sent to viem.
