# 2300. A flood of costly reads can shut a bystander out of a chain's reads

- **State:** fixed
- **Found by:** `TestNoFloodOnAnyPortBreaksAPromise`, on eight cores that other work shared
- **How it showed:** During the first flood, `eth_getBalance` got "the node of quay does not answer" for 90 s. That happened in
  one run of two at 3f7daad9, and in two of four after it. In the two timed runs that passed, the cheap reads took 3 s.
- **Cause:** The flood's reads timed out at the gateway, which closed their connections and dialled new ones. A handshake ended
  with its read, but the chain went on with its half. Hundreds of abandoned handshakes piled up there, and new ones took
  their turns first. In the end no handshake finished in the time of its read, the bystander's included. The goroutines of
  the chain showed it: 314 were in the middle of a handshake, and 267 of its sockets had been closed by the gateway.
- **Fix:** A handshake goes on for up to 5 s after its call has ended, and the connection serves a later call. So a node has
  at most 32 handshakes of one gateway under way. Clients share those places fairly, and no longer in the order of arrival.
- **Test:** `TestAHandshakeOutlastsACallThatIsAbandoned`. `TestNoFloodOnAnyPortBreaksAPromise`, with the race detector on eight
  busy cores, failed in both runs before the fix, and passed in all three after it.
