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
- `-tags purego`, or `GODEBUG=cpu.avx512f=off,cpu.avx2=off` with no rebuild, turns the lanes off.

The tests and fuzzers run every path that the processor has, so after any change run them on one with IFMA.

## Without AVX-512

**Problem.** On Zen 2, Zen 3 and most Intel desktops everything fell back to the libraries, and recovery took 8.5 cores.

**Options.** Nanoseconds for eight field operations, the least of many runs on a very busy Zen 5. The last two rows were
sketches in C, never checked for their answers.

| | multiply | square | `llvm-mca`'s cycles to multiply: Zen 2, Zen 3, Skylake |
| --- | --- | --- | --- |
| **AVX2 with FMA, five limbs of 52 bits as doubles** | 97 | 78 | 203, 186, 198 |
| AVX2 `VPMULUDQ`, nine limbs of 29 bits | 116 | 84 | 222, 165, 188 |
| `MULX` and `ADX`, four limbs of 64 bits | 171 | not written | 345, 450, 210 |

**Choice.** FMA. It is about as fast as 29-bit limbs, and it keeps the elements and the one bound of IFMA, so only the
three routines are new. The formulas, the tables and the tests are shared. Two fused operations split a product
exactly; `field_avx2_amd64.s` has the proof. Keccak got a permutation for four lanes, under the same sponge.

**Result,** taking turns on one core.

| | library | AVX2 | AVX-512 |
| --- | --- | --- | --- |
| a key, in a batch of eight: least of 3,000 | 44.9 µs | **20.5 µs** | 8.8 µs |
| the same: median | 62.9 µs | **28.7 µs** | 12.7 µs |
| hashing 64 messages of 450 bytes: least of 20 runs | 101 µs | **33 µs** | 13 µs |
| hashing a lone short message | 471 ns | 523 ns | 347 ns |

All of this is Zen 5 running AVX2 code, not an older processor. A pass costs nearly four library calls, so
fewer than four signatures still go to the library. It is also long enough to be worth a core of its own.

With AVX2, two million recoveries agreed with libsecp256k1, and the field's test caught all of seven bugs planted by hand.

**Not kept.** Inverting the eight z together outside the lanes takes 3 to 6 µs for 14 to 16, which is about 5% of a
pass, and ties each lane's key to the others. Another form of the fused instruction changed nothing.
