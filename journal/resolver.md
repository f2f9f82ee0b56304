# One resolver for "was this paid?"

**Problem.** Six procedures in the gateway decided whether a request had been carried out. Each asked some of the sources,
and took a missing yes for a no. Each fix of one left the others wrong.

**Choice.** `internal/gateway/resolver` answers for every method. A source finds what is sought, rules it out for its own
range, or fails. The resolver says no only if the ranges join, and one yes is enough.

- The book adds to each refusal whether the request's nonces are free, taken or unknown. Nearly all refusals of new requests
  have free nonces, and cost no read. A request that gets a promise never meets the resolver.
- A promise whose legs have all missed leaves no nonce behind. So `expired`, which denies any promise, is also checked
  against the record.

**What failed.** At first the book itself changed its refusals to `nonce_too_low`. Old entries of the log must replay to
the same decisions, so the gateway now replaces the reason.

**Test.** `TestEveryEntranceTellsTheFateOfAnOldRequest` is a table of seven entrances against the fates of a request and the
states of the sources.
