# 2420. A refused bundle gets `bundle_required` when its own client repeats it

- **State:** fixed
- **Found by:** an independent check, with one program built against the clients of release 5 and of release 6
- **How it showed:** A bundle without options got `chain_lagging`. A second later the program passed its transactions to
  `Promise`, with the same client and options. Release 5's client got a receipt, and release 6's got `bundle_required`.
- **Cause:** A bundle is now [bound to the blocks that the client names](../named-blocks.md). The client remembered those
  only after `outcome_unknown`.
- **Fix:** Both clients also remember the terms of the last 65,536 bound requests that they have signed and that have failed.
- **Cost:** That memory. After its last block the repeat gets `expired`, and another client still needs the terms. The
  changelog says both.
- **Test:** `TestARefusedBundleIsRepeatedWithTheBlocksThatItIsBoundTo`, and its twin in the SDK.
