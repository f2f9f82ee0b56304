# 37. A compromised gateway can name false senders, and collect the penalties

- **State:** fixed
- **Found by:** reading the journal and the documents
- **How it showed:** The documents listed it. The chain drops a leg whose sender is false, and the escrow pays.
- **Cause:** Only gateways check a transaction's signature before the promise is made.
- **Fix:** A sequencer checks every frame before its event loop sees it, on the goroutine that reads from the gateway.
  It recovers each sender and hash, and applies `Tx.Check`, because a chain also voids a leg with too little gas or too
  low a fee. The frame must end with a whole request, or joining it to the next frame could complete one that nobody has
  checked. A frame that fails is dropped and logged, which stops its session.
- **Cost:** The leader spent 10 µs on each transaction in `BenchmarkCheckFrame`, on a busy machine with AVX-512 IFMA.
  That is about half a core at full load, and 0.15 ms for a frame of 16. It will be several cores without that
  instruction set, or with `use_libsecp256k1`. The latency at full load was measured later, together with other fixes:
  [0.4 ms more at the median, and 1.6 cores](../changes-of-the-fixes.md#speed).
- **Test:** `TestAGatewayCannotNameAFalseSender` tries seven kinds of false frame.
  `TestTheSettingForLibsecp256k1KeepsSignaturesFromTheAssembly` shows that a real sequencer checks the senders. Both
  fail without the fix.
