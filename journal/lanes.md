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

## Nearer to the roofline

**Problem.** Recovery was still the largest known work, and a gateway that waits for no batch fills few lanes. A pass took
57 µs whether it held two signatures or eight, and a lone signature took 41 µs in the library.

**The roofline.** Zen 5 starts two IFMA instructions a cycle, each takes four cycles, and this one runs at 3.8 GHz. The old pass had
about 2,600 products, or 136,000 such instructions: 18 µs. It took three times that because one product is a chain of
75 to 120 cycles with 21 to 31 cycles of work in it, and the next independent product lay further ahead than the processor looks.
The rest of the time was a second exponentiation (5 µs), copying table entries lane by lane (7) and scalars (9).
The new pass has 121,000 instructions, so its roofline is **16 µs, or 2 µs a key**. A lone signature has another bound, the chain of
125 doublings and 253 squarings, which is 11 µs.

| change | what it gave |
| --- | --- |
| Doubling, addition and rescaling are each one routine, which `generate/` schedules. Sums are carried once, and two products share a reduction. | a doubling takes 238 cycles (its multiplications need 174), an addition 400 (310) |
| Repeated squaring stays in registers, and its reduction has no chain of carries | 54 cycles for 72 to 75 |
| One exponentiation finds both R's y and the inverse of z | 4 µs less |
| G has a table for each digit (832 KiB, prefetched), so its multiples need no scaling and can be summed before y is known | 65 products less |
| Table entries are gathered with masked loads | 3.7 µs for 7 |
| A pass of up to four signatures gives the second half of each scalar to an idle lane | 5 to 6 µs less |
| Scalars: division steps for `math/big`'s inverse, no division in the split, no conversions to Montgomery form | about 4.5 µs for 9, and no allocation |

| signatures in a pass, least of 1,500 passes | 1 | 2 | 4 | 5 | 8 |
| --- | --- | --- | --- | --- | --- |
| µs | 24.2 | 24.7 | 25.1 | 30.3 | 31.8 |

The old figures above are means. Means of `ethtx.RecoverAll`, which includes the three hashes, old and new in turn on a busy machine:

| transactions | old | new | allocations, old and new |
| --- | --- | --- | --- |
| 1 | 44 µs | 32 µs | 4, 0 |
| 8 | 69 µs | 43 µs | 26, 0 |
| 64 | 589 µs | 344 µs | 187, 0 |

In the chains' profile at 40,000 requests a second, a key went from 9.5 to 5.7 µs. With IFMA even a lone signature now takes a lane.
AVX2 shares all but the generated routines and the gathering. Its pass takes about 140 µs, and was not timed in turn with the old one.

**Tuning the generator,** in cycles for a doubling and an addition. An addition varied between 390 and 450 with no pattern.

| | doubling | addition |
| --- | --- | --- |
| the fused formulas in the order in which they are written | 288 | 400 |
| scheduled, with a chain of carries through the high columns | 256 to 286 | 395 to 447 |
| **scheduled, with every other carry replaced by a multiplication** | 238 | 404 |
| scheduled, with every carry replaced | 242 | 391 |

So fusing gave most of the gain, and scheduling a sixth of a doubling. We had expected scheduling to help the addition too.

**Not built.** A pass is at twice its roofline. These are estimates of what is left:

- Interleaving two passes would fill the idle cycles of doublings and squarings: a fifth, but only for chains, which is 0.06 cores.
- Digits of 13 bits for G would save six additions, 2%, for tables four times as large.
- Co-Z additions in the table of R would save 2%, and choosing entries with vector instructions perhaps 5%.

**Checks.** The generator carries the largest value of every register, and refuses a formula that could overflow. A test holds the committed
assembly to its output, and another holds each formula against the same one in steps, at the bounds of an element. The test of
collisions now follows every addition with `math/big`, in full and half-full passes, and demands that the lanes give up exactly the
signatures that collide. The lanes share one inverse of their r, as before; it is now checked by a multiplication.
1.6 million recoveries agreed with libsecp256k1. Of twelve bugs planted by hand ten were caught. The other two only sent more
signatures to the library, and the test of collisions now catches them too.

**Keccak.** A permutation is 24 rounds of about 90 instructions, at four a cycle: 140 ns for eight blocks, or 18 ns a block. Whole hashes
took 60 ns a block, in part because blocks were mixed in with scalar stores, which the vector loads then waited for. Mixing them in
within the registers gives 47 ns (64 messages of 450 bytes: 11.9 µs for 15.4). A lone short message still takes 390 ns. All hashing
is now under 0.8 µs a transaction, so we stopped there.
