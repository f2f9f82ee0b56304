# 4741. CI never runs the assembly's fallbacks, and the audit shares the nodes' assembly

- **State:** fixed
- **Found by:** an independent review, by reading
- **How it showed:** Nothing built with `purego`, or ran without AVX-512 or AVX. The load generator checked proofs and signatures only with the code that the nodes use, so a shared mistake would have passed.
- **Cause:** The tests chose among the backends of one build. The generator was made faster.
- **Fix:** Three lanes of `make test` run those packages in the three ways. The generator checks each batch's first receipt again, with its signature, by go-ethereum's code alone.
- **Cost:** About 70 µs of the generator for each batch.
- **Test:** The lanes `purego`, `no-avx512` and `no-avx`, and `TestTheFirstReceiptOfABatchIsCheckedWithoutTheNodesAssembly`.
