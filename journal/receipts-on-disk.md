# Receipts on the gateway's disk

A gateway writes each receipt to its disk before the answer, and syncs it about 100 ms later. That still holds.

## The problem

A plain wallet holds no receipt, so only its gateway can claim a lost promise. That kept receipts in memory, and saved them after 5 s
of trouble or at a stop. [Bug 4703](bugs/4703-a-lost-promise-needs-a-holder.md) has what it missed.

## The options

One Keeper got 40,000 receipts a second for 10 s, in frames of 40 with 7.5 KB each. It had three cores, which tests also used, and a virtual disk
that other work kept busy. The options ran in turn, three times. The times are what an answer waits for its receipt.

| option | p50 | p99 | what still loses a receipt |
| --- | --- | --- | --- |
| Memory only, as before | 0 | 0 | a kill within 6 s; 262,144 later receipts; any recovery that loses its statement |
| **Append, and sync in the background** | 0.06, 0.06, 0.06 ms | 0.14, 0.26, 0.16 ms | a power cut before the next sync |
| Sync before the answer, in groups, unpaced | 5.7, 4.5, 4.7 ms | 13.1, 13.2, 12.0 ms | the loss of the disk |

The sync cannot overlap with the sequencers', since nothing is signed before theirs has ended. So it adds a whole fsync to each request, and
makes every stall of a gateway's disk a stall of its clients. It would save only the last 100 ms of receipts of a gateway that loses power
just as most sequencers lose their disks. [The patch](receipts-synced-first.patch) is only good for measuring.

## The details

- **No answer waits over 2 ms.** A gateway used to serve on a stalled or full disk, and still does. In the three runs 2, 21 and 0 of 10,000 frames
  left before their write. Up to 262,144 unwritten receipts wait in memory, and are claimed from there.
- **Volumes of 64 MiB, and not one log.** A log opens by reading all its records, and keeps about 60 bytes of memory for each. At a low load
  each receipt is a record, so 2.5 GiB would have cost some hundreds of MB, and seconds at each start.
- **Recorded receipts stay too**, up to `retain_mib`. Nobody can know at the time which statements a recovery will lose. `recover` passes on only those that
  the surviving record lacks, or whose blocks it does not keep, and [none that would be paid without proof](bugs/5203-a-successor-pays-kept-promises-unasked.md). Keeping all until the next backup would have no bound.
- **Lost receipts are pinned.** Claims go at 256 for each settlement block, so new receipts would otherwise push them out.
