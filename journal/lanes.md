# Cryptography in lanes

**Problem.** Every leg is recovered twice, by its gateway and by its chain. At 40,000 requests a second that took about
9 of the 19 cores that the nodes used, and Keccak another 3. The budget for everything is 16.

Times are for one core of an AMD EPYC (Zen 5). The machine was never idle, so compare within a column.

| recovering a key | lightly loaded | all cores busy |
| --- | --- | --- |
| decred's pure Go, go-ethereum's path without cgo | not measured | 223 µs |
| libsecp256k1 | 52 µs | 71 µs, and up to 127 under the benchmark |
| **eight lanes of AVX-512 IFMA**, a full pass | 77 µs, 9.6 a key | 97 µs, 12.1 a key |
| the same pass with two signatures | 65 µs | 89 µs |

We found no kept Go library that recovers in lanes. Checking a batch as one random sum does not apply, because the keys
are what we want. A chain could take the gateway's word for the sender, but then it would execute what nobody signed.

| Keccak, a block | lightly loaded | all cores busy |
| --- | --- | --- |
| go-ethereum, whole hashes | about 600 ns | 970 to 1,120 ns |
| `cloudflare/circl`, four lanes, the permutation alone | 151 ns | 204 ns |
| **eight lanes of AVX-512**, the permutation alone | not measured | 56 ns |
| the same, whole hashes | not measured | 136 to 190 ns |

circl has only the permutation, so the sponge would be ours either way. Ours is 80 lines of assembly, and a whole hash with it
costs less than circl's permutation alone. Even a lone message is faster in a lane (620 ns against 1,170).

**Result,** with all cores busy. A transaction's three hashes and its recovery take 13 µs in a batch of eight or more,
and 80 to 90 without lanes. Hashing 64 promises and their tree takes 109 µs, and 589 without. The gain needs batches: a lone
signature still goes to the library. The oracle is unchanged, because it hashes only claimed and broken promises.

**The risk.** Hand-written cryptography fails on rare inputs, and an attacker picks the inputs. A wrong key would spend
another's money, or make a gateway and a chain on different processors disagree and so break a promise. What contains it:

- Only public data goes in, so timing does not matter. Signing stays with libsecp256k1.
- The field is three routines with one bound, which each takes and gives. Tracking bounds through the formulas would
  save some carries, and is where such code usually goes wrong.
- An addition of equal or opposite points makes z zero, and zero stays, so one test at the end finds them all. That
  lane goes to libsecp256k1, and so does every invalid signature: the lanes never refuse. Forcing this costs a node
  one library call more than a lane, about what every signature cost before.
- Scalars are `gnark-crypto`'s and `uint256`'s, which go-ethereum already brings.
- The tests hold the field against `math/big` at its bounds, and 200,000 recoveries against libsecp256k1. They include
  signatures solved to collide at a random addition of the ladder, and check that the lanes give up those and finish
  ordinary ones. `-effort 15`, three million recoveries, passed once. Eleven bugs planted by hand were all caught.
- `-tags purego`, or `GODEBUG=cpu.avx512f=off` with no rebuild, turns the lanes off.

On a processor without IFMA the tests of the lanes are skipped, so run them on one that has it after any change.
